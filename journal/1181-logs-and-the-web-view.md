# The web view is the commands' JSON in a browser

Subject: Operating and security

**Problem.** Whoever is on call needed four commands and several ids to get from "it is slow" to a line. What a task printed reached only its client, or a node's log if that had gone.

## Logs

Each node appends to a ring for each user, in `print`, so a task that prints nothing pays nothing. The largest ring gives way. A question scans at most about 90,000 entries, and an answer is a page of 256 KiB, so no turn grows with a job's output.

Other listings send ages, which need no agreed clock. I began so here, and dropped it on paper: a question reaches two nodes milliseconds apart, while a parent's line and its child's are 0.2 ms apart. Lines have their node's date.

## Options for the view

None of the losing ones was built, so these are reasons, and not measurements.

| question | chosen | not chosen |
|---|---|---|
| Where it runs | A guest with the user's credential, so nodes check roles as ever | A server on a node, which needs logins |
| Many pages | One sampler for the load. Other views ask once | Refreshing all views behind a cache. Sixty pages on sixty jobs would still ask every node sixty times a period |
| Connections | A new one for each question, as a command has | A standing session, which nodes would count as a debugger, and which needs code to reconnect |
| Timelines of ended jobs | Recorded jobs' own times | A ring of spans for every task, which every task would pay for |
| The token | In each URL, with no referrer | A cookie, which a browser sends to every port of `localhost` |
| Charts | `plotters`, as SVG from the server | uPlot, whose 51 KB would have to be copied into the source, or fetched by every build |
| Large trees | Only 120 rows exist at a time | A canvas, in which text cannot be selected or followed |

The page has no build step. One function makes every element, and only from text nodes, and the content policy forbids inline code.

A recorded job of 10,001 tasks on six nodes opened in 1.0 s, in one run of a development build on two cores. The view was not tried on 1,000 nodes.
