# The bad days, on one host

Subject: Scale

Sixteen load scripts from outside this repository had mostly been run on development builds. This model-made entry runs each on an optimised one, and mends the two worst misses.
*Old* is a release build of ee90e72a, and *new* one of e7187718, which has these mends and other changes. The host was busy. Nodes and clients shared three or four cores unless a row says otherwise.

Rows marked † had the mends in a build without LTO. I had copied its files, which made their bytecode stale, so each process compiled the package. I found that late.

## Ranking the clients took cubic time

600 light clients collapsed on three cores. The profile's top function of ours was `fill_lanes`, with 7.6% of all CPU and nearly half of the nodes'.
To choose a lane it compared all of them, and each comparison summed a user's lanes. It did so once for each lane with a queue, in every turn. So a backlog slowed the node that had to clear it.
Now the sums are made once for each choice, which leaves a turn quadratic. The choices are the same, and a single lane skips the ranking.

[1072](1072-many-light-clients.md) had also seen clients favour some nodes. Each tried its second neighbour first, which is the one closest to its first. Of three nodes, one is closest to neither of the others.
A client now starts at a rank that its id gives. The two changes were not timed apart.

| 600 clients, three nodes of two slots and 8 GiB | old: job p99, s; one node's processes | new |
|---|---|---|
| all on three cores | 20, with timeouts; 725 | 0.75†; 442 |
| | 20, with timeouts; 964 | 0.32; 430 |
| the clients on a fourth | 0.35; 444 | 1.2†; 295 |
| | 1.4; 569 | 1.5; 493, and 1.2; 401 |
| the clients on three more | | 0.28†; 432 |

So the collapse is gone from these runs, and **the aim of 0.1 s is missed.** With the clients on one core no gain shows, and in four of those five runs they could not send all their jobs.
With 1 GiB a node p99 was 1.0† and 1.8 s. What is left is about 1,200 forks in the first seconds: at some 15 ms each, by the profile, they fill three cores for 6 s.
This was not the cause of the collapse after a zone's loss on real machines, which came again with the mend.

## Pieces were passed on with no bound

[1150](1150-a-slow-start-for-tables.md) looked for a queue that a client with no table shared with the tables, and found none. There is one. A source waits while 4 MiB are unsent, but a node in the middle of a tree passed each piece on as it came.
It receives from six clients at once, and sends on one channel. So that channel's queue grew, with every task's messages in it. A node whose pieces were far back in it took its parent for lost, and fetched a second copy.

Now such a node keeps to the same 4 MiB, and the child catches up later. A transfer that waits its turn says so twice a second. A source that can send nothing also looks less often, down to every 16 ms, as 24 clients' timers showed in the profile.
That last change has no gain of its own that I could show.

| 24 tables of 100 MB, four nodes, three cores | old, four runs | new, three runs† and two |
|---|---|---|
| longest wait of the client with no table, s | 30.7, 1.7, 21.6, 3.5 | 6.5, 3.9, 3.2; 1.6, 1.5 |
| copies that each node received | 1.41 to 1.52 | 1.10 to 1.18 |
| a node's largest heap, MiB | 1,850 to 2,824 | 1,023 to 1,327 |
| p99 of the tables' own last jobs, s | 26, 15, 16, 27 | 24, 16, 13; 18, 17 |

**The aim of 1 s is missed.** In one more run†, the bystander's waits of over 1.5 s all came in the first 4 s, while the clients were making their tables on the same cores.
The tables' jobs wait for 9.6 GB to move, at about 0.4 GB/s here. Clearing fresh pages and copying lead the profile, and receiving straight into a value's file is still not built.

On six cores there was one pair, and the old build won it: a wait of 0.8 s and a p99 of 0.7 s, against 0.6 and 2.7 s†.
One table alone costs the same. Its median time to four nodes was 0.52 and 0.66 s before, and 0.58 and 0.63 s† after.

## The other scripts

Each ran once, unless several figures are given. Rows with no † are of the old build, but for the last.

| script | verdict | figures |
|---|---|---|
| Twice saturation, with cancels† | passed | 99% of saturation ended in time |
| Five times, with `deadline=1` added to the script† | passed | 89, 130 and 83%, and nothing was late 1 s afterwards. Saturation is found in 4 s, and the host's load moved |
| 60 catches on 100 idle nodes, by a script of mine | met | The median node took 1.43, 1.33 and 1.31% of a core without them, and 1.36 and 1.34% with them in between |
| An idle cluster of 200 | measured | 1.3% of a core for a node, 4.8% for a voter, 6.0% for the leader. Four cores cannot hold the script's 400 |
| A parent with 3,000,000 children | passed | 63 s. 211 turns took over 10 ms, with a median of 10 and a longest of 33, on a node with no refs. The next was 23 |
| With 10,000,000 | **missed** | The old build had ended every task but not answered when I stopped it at 270 s. The new one answered in 317 s, with a heap of 1 GiB, and another client waited 0.1 s. They had 5,367 and 4,066 turns over 10 ms, with medians of 12 and 11 and a longest of 24 and 42. A turn is bounded by 1,024 messages and not by time, which probably explains the medians. The 42 was on a node with no refs, and is not traced |
| Fan-outs of 100,000 and 1,000,000 in six shapes | **one missed** | A loop of `wait` went from 11 to 31 µs a task. Each call returns a copy of the rest of the list. The others grew by 0 to 95% |
| One batch on 50 and 200 nodes | **missed** at 200 | 91 to 95% of the slots, and then 48 to 64%. It reached 193 nodes or more, but the cores were only 1 to 3% idle, as the idle nodes alone take 2.7 of the four |
| 300 nodes on nine cores, with catches and faults† | **missed** | No job failed, and no sound node was evicted. The slowest took 8.5 s as a third fell silent, which is the voters' patience with a crowd. It was 14.2 s as those 100 booted on the same cores, which I did not trace. A detach took 0.6 s at the median |
| A saved job's node dies after 900 of 1,000 children | **missed**, by design | 922 ran again, as children's results live with their parent. With keyed `submit`s 4 did, and when only the job's owner died, 1 |
| A slow node: its workers; all of it† | passed | Job p99 went from 22 to 28 ms, and from 28 to 34 |
| A lost zone | passed | The votes lay 2, 2 and 1, and nothing failed |
| A rolling restart | passed | 6 of 12 drains moved a vote |
| 1,000 names come and go | passed | 106 stay listed |
| 6,000 saved jobs wait | passed | 284 MiB of 512, and 407 on the heir |
| Two hung tasks | passed | 500 jobs ended in 19 s |
| A cold start with scikit-learn | passed | No job that was sent after 4 s took over 1 s |

**Tests.** `crates/sim/src/scenes/copies.rs`, `crates/sim/src/scenes/light_clients.rs`. The ranking's cost has none.
