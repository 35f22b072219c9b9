# 600 light clients, a soak, and a hang that was none

Subject: Scale

These are single runs of an optimised build of 3f245687, on a busy host.

## 600 clients

Each sends a job of three levels every 10 s on average, to 12 nodes of one slot. All of them share four cores. The aim is a job p99 under 100 ms.

I expected idle workers to be dropped, or cells of eight to scatter a client. Neither was so: a client had 3.4 processes on one node, where a job needs three. Nothing was changed.

| jobs | count | p50; p99, ms |
|---|---|---|
| due in the first 20 s | 1,191 | 3,715; 9,920 |
| from 20 to 45 s, where each client exits after its last job | 1,470 | 22; 1,377 |
| from 20 to 45 s, where all stay until the end | 1,471 | 9; 101 |
| from 20 to 70 s, in that run | 2,935 | 8; 85 |
| from 40 to 70 s | 1,762 | 8; 21 |
| from 20 s, those that needed no fork | 2,836 | 8; 19 |
| from 20 s, clients' first jobs | 84 | 79; 129 |

**The tail is each client's first job.** Its three forks come one after another, at about 25, 12 and 12 ms. One client in eight has yet to send it after 20 s.
In the first 10 s, about 380 first jobs need 1,100 forks, and the four cores are the limit.

In the second row, the slow jobs are in the last 10 s, while hundreds of clients and their workers exit on the same cores. The third row differs only in that they wait.

**Not built.** A node could fork for a new client's lower levels as its first task arrives. That would take about 24 ms off a first job, and waste two forks on each client whose jobs are flat.

## Thirty minutes with faults

Ten nodes on one core ran 10,062 jobs, and none failed. Half of one client's were saved, with `--retention 60s`. A new client came every 5 s. Every 30 s a node was killed and came back under a new name.
Every minute one was cut off for 5 s, another was frozen for 5 s, and a client was killed.

| minute | 5 | 10 | 20 | 30 |
|---|---|---|---|---|
| the first voter: MiB; descriptors; threads | 17.6; 76; 14 | 19.1; 79; 14 | 20.4; 79; 14 | 21.6; 77; 15 |
| another voter | 17.6; 101; 14 | 19.1; 106; 14 | 20.2; 90; 14 | 21.2; 91; 14 |
| a node with no vote, which was cut off every third minute | 13.4; 58; 9 | 14.3; 84; 9 | 13.4; 55; 9 | 14.2; 65; 9 |
| the lasting client, which keeps a row for each job | 18.1; 12; 8 | 18.3; 13; 8 | 18.8; 12; 8 | 19.4; 11; 13 |

Descriptors and threads are flat. The client's threads are its own pool's. Nodes that were spared all came to vote, so this run has no long-lived node without a vote.

**Voters gain 0.1 MiB a minute, though results expired.** So it is not [saved results](1232-a-soak.md) alone. At the end the log's file had 2.4 MiB and the state's was empty: no checkpoint had come, as one takes 20,000 entries or 32 MiB.
The log's cache may hold 8 MiB and the state's buffer 2 MiB, which fits the growth. That is from the files and the code. The heap was not profiled, and the run was too short to level off.

## `nothing_hangs` on twelve nodes

A fault run once broke this rule when every node was killed as the clients were connecting. `fault_run.py --seeds 16 --episodes 1 --nodes 12` did so at the first try, on busy cores.

Nothing hung. Five clients' `init` raised `ConnectionError`, as it does at once when no node answers, and they ended. The rule takes a client that never says that it is done for one that hangs. The benchmark ended in the same way, and broke its own rule.

| option | verdict |
|---|---|
| `init` waits for a cluster that is down | A wrong address would take as long to report. Not built |
| The first fault waits until all have connected | It changes the run's timing, and hides this case |
| **A client tries again, and the verdict asks for each failure's cause** | Chosen. An `init` may fail only with `ConnectionError`, while every node is down. My first rule asked for only half, which a model's review found too loose |

A benchmark with no result is excused on the same terms, if it could not connect. The same command then broke no rule, with 70 failed tries.
