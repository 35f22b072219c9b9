# Sixty pages are sixty commands

Subject: Operating and security

**Problem.** Sixty open pages may cost a node 1% of a core. [The design](1181-logs-and-the-web-view.md) shares one sampler among a command's pages, but each engineer runs a command of their own.

Five idle nodes on two cores of a busy host. Each page fetched the cluster's view and its charts every two seconds. The figures are the nodes' CPU time over 24 or 30 s, less that of the run before with no command, as a range over nodes and rounds.

| commands | load and status are asked every | build | rounds | % of a core |
|---|---|---|---|---|
| 1 | 2 s and 10 s | development | 2 | -0.5 to 0.4, which is noise |
| 60 | 2 s and 10 s | development | 2 | 2.3 to 3.5 |
| 60 | 2 s and 10 s | release | 1 | 1.1 to 1.7 |
| 60 | 5 s and 30 s | development | 2 | 1.6 to 2.1 |
| 60 | 5 s and 30 s | release, e7187718 | 3 | 0.7 to 1.2 |

**So sixty commands are at the limit, and not clearly under it:** the three rounds' means were 0.8, 1.1 and 1.0.

I expected the slower pace to save 60%, and it saved a third. The two periods were not changed apart. The rest may be each guest's keep-alives, which was not traced. Here each node is the gateway of twelve commands, which no node of a large cluster is.
Status is now also read whenever it disagrees with who answers, so a lost node shows within two samples.

## Large views

In Chromium, on the same two cores:

- A recorded job of 10,001 tasks opened in 0.94 to 1.05 s, and a jump of the scroll bar took 45 ms. But one task could not be found, as the browser searches only the rows that are drawn. The view now has a search.
- 1,000 nodes in three zones were drawn in 0.5 s and fit on one screen, where a lost and a slow one stood out to a model that looked at the picture. That was a real answer with its rows multiplied, and not a cluster of that size.
