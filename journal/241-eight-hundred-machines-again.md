# Eight hundred machines again

Subject: Scale

The build is b1cd771. The machines were held for 35 minutes, of which 12 went on starting them and installing. [Entry 1223](1223-figures-of-0.4.0-at-scale.md) has the figures.
The timetable was rehearsed in parts on 32 and 128 machines, with earlier commits, and passed every check there.

**It did not pass in one piece.** The first run played the sessions and cold steps, and collapsed on the three neighbours. I stopped it, started new nodes, and played
the rest without the table as a neighbour. That second run passed every check: 5.6 million jobs, 9,557 landings, the 630 s pause and the history.
The timetable now has the three neighbours last. It has not been played whole in that form.

## The collapse

The benchmark gives each generator a table of its own, so there were 24, or 2.4 GB, against 4 GiB on a machine. They start at full rate on nodes that have none.

| | 32 machines, 4 tables | 128, 4 | 800, 24 |
|---|---|---|---|
| warm-up, s | 30 | 50 | 50 |
| tasks/s, of 50 a machine | still catching up | all | a tenth |
| job p99 | 1.6 s | 382 ms | 75 s |
| workers on the median node | 148 | 166 | 305 |
| batches a task, against 1.5 to 1.8 alone | 2.7 | 6.3 | 5.4 |

What the records show at 800: machines were 98% busy, and 13% of tasks got a backup. Nodes gave up a channel to a client after 15 s of silence 24,762 times, and to a node once.
The kernel killed eight nodes, each with 1.0 to 1.4 GB of its own memory. Those were the only evictions. No answer or landing was wrong.

My reading, which was not tested: a table takes seconds to arrive, so queues form, and work spills to far neighbours, which fetch the table too. A node whose parent in the tree stalls
asks the client for the whole value, and a client that serves hundreds falls silent. Its lost channel drops the node's copy, which is then fetched again.
[Groups](240-groups-of-neighbours.md) were meant to keep each table to a few nodes. They cannot while a queue counts as a reason to spread, whatever it waits for.

I expected a slow start and a recovery, as on 128 machines. The rehearsals scaled the machines and not the tables, so they could not show it.
Next: do not spread work that waits for a value, have a stalled node ask another holder, and keep a copy across a lost channel. [Entry 271](271-values-that-arrive-together.md) has since bounded the memory.

## What else was learned

- **800 machines are kinder to short tasks than 128.** At 1,000 a second job p99 was 76 ms, and had no [two-second rhythm](172-the-slowest-machine.md). On 128 it is high in every other second.
- **High load was 77%, not 70%.** The first shard's share of the closed loop sets the rate for all, and its share was a tenth above the mean.
- **The slowest job through a kill and a freeze, 907 ms, has little margin,** and with no fault at that load it was 873 ms. Job p99 doubled for 2 s, five seconds after the kill, where it once did for 9.
- **A cold start limits the rate.** At 1,250 a second the machines did 1,310 while they caught up, and were 87% busy.
- **A first comparison with 0.3.0 was void.** Its wheel had that version's number but was a later build, which showed in its 250 workers a node. The manual's is against the release.
  Its first run of 0.4.0 is missing, as the load was ready 15 s too late on the new cluster, and one was added at the end.

Not run on real machines with this build: a drain of every node, the build without the debugger, slow machines, and power cuts.
