# Old stalls, tried again on one host

Subject: Memory

These are a model's runs of a development build, once each, on a host with a load of 30 to 80. Nothing was changed for them.

## Tables

24 clients each put an array and ran 96 nested jobs on it over 24 s, on four nodes of two slots. A 25th had no table. The build had [1150](1150-a-slow-start-for-tables.md), [1231](1231-the-bad-days-on-one-host.md) and [1650](1650-a-node-spills-before-it-ends-a-task.md).

| tables; a node's memory; cores | jobs wrong, failed or late | the last client ended after | longest wait of the 25th | a node's largest heap |
|---|---|---|---|---|
| 100 MB; 3 GiB; 23 | 0 of 2,304 | 24 s | 1.8 s | 1,189 MiB |
| 80 MB; 1 GiB; 4 | 0 of 2,304 | 35 s | 1.6 s | 352 MiB |

So neither the collapse nor the waits of 22 to 37 s came back. That says nothing of 800 machines.

## Live nodes that are evicted

To stand in for [2,000 nodes on voters of one core](1222-two-thousand-joiners.md), the five voters were stopped for 0.1 to 0.6 s at a time, and ran for 5 ms or less between.

| nodes | spells of 25 to 35 s | live nodes evicted |
|---|---|---|
| 60 or 80 | 6 | 0 |
| 250 | 5 | 2, of which one was a starved voter |
| 45, as 155 more joined | 1 | 0 |

I built one change: a voter whose own timers are 30 ms late on average waits 8 s for a node, and not 3. It evicted none in six spells, but the old build evicted none in the same six.
It would delay real evictions on any busy host, for no gain that I could show, so it was undone. **The bug stays open, and no test shows it.**

## An import that no fork server can make

15 nested jobs a second went to three nodes that shared two cores.

| each worker's import | slowest job sampled | jobs were quick again after |
|---|---|---|
| polars | 8 s | 12 s |
| 1.5 s of CPU in the client's own module | 29 s | 60 s |

So it is a long cold start, and it ends: the limit on young jobs bounds the processes, at about 28 a node in a third run.

A caller that cancels each call sooner than the import ends is never served, as a cancel ends the process. To let the import finish, the node would have to know that the task has not begun, and a cancel could not end an import that hangs.
`test_a_caller_that_cancels_sooner_than_an_import_ends_is_served` is expected to fail.

## Left as they are

- **Pins of a client that is cut off with a minority.** It cannot tell that from a majority that has lost power. A pin could lapse only on a refused connection, but then [286](286-a-pin-with-no-majority.md) would hang for a machine that is off. Not built.
- **A cancel below 48 lost generations.** Naming every ancestor costs 80 kB a task at the greatest depth. Numbering the children would cut that to about 10 kB. Not built.
- **Tasks beside a future, and long turns.** Nothing new was tried.
