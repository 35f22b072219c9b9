# Beside a batch

Subject: Scale

**Problem.** On [476 real machines](2960-real-machines-with-cells.md), a batch of 50 ms sleeps and the engineers' checkouts took production's job p99 from 147 ms to 1,287. Nine tenths of children changed node, where seven tenths had. The machines were half idle.

**Causes.**
- A client [starts a task beside a full slot](128-fair-shares.md) if it is light, or its tasks average under 5 ms. In a cell it is not light, as it has only eight nodes. And that average includes forks, packets and a shared core, so tasks of 1.6 ms often passed it. The client then took turns of 50 ms.
- A node with another's long queue reported two tasks ahead of anybody. Reports fade, so a node that had been silent looked better than one that had just said it was free, or than home.
- No slot was ever free, so nothing was bounced to a member with less to do.

## Options

These are from `hopstep-sim traffic --kestrel --nodes 40 --clients 8 --load 0.18 --ramp-s 3 --seconds 20 --packet-us 240 --fork-ms 20 --load-ms 30 --slowdown 1.8`, with `--batch 5 --batch-s 16 --batch-task-ms 50`.
Each is job p99 in ms from 10 to 15 s, for two seeds. With no batch it is 132 and 192.

| | a batch that sleeps | one that computes |
|---|---|---|
| as it was | 3,363; 3,598 | 16,860; 16,630 |
| a batch's slots count as half a task, and do not fade | 1,187; 2,537 | |
| that, and bounces go to such slots | 333; 653 | 9,317; 13,941 |
| only: short means under 25 ms | 308; 321 | 467; 3,183 |
| **all three** | 185; 254 | 490; 1,100 |
| all three, with 15 ms | 160; 247 | |
| all three, with 40 ms | 179; 249 | |
| all three, and short tasks never yield to a starved client | 177; 260 | 375; 1,241 |
| only: the bound on waiting jobs leaves a batch's slots out | 5,235; 7,914 | |
| all three, with that | 185; 227 | |
| the same, and also for the pacing of forks | 207; 325 | |

The sleeping batch keeps 96 to 99% of the slots in every row. The one that computes keeps 55 to 66% of the cores. On the real machines p99 became 150 ms, with other changes, and the batch did 9,148 tasks a second against 8,659.

**Wrong guess.** I was sure that [the bound on waiting jobs](2642-a-bound-on-waiting-tasks.md) was the cause, as a batch makes every node look full. Taking that out gained nothing, alone or with the rest, so it stays.

**Cost.** Two clients whose tasks take 5 to 25 ms now share a core, where they took turns. Neither gets more than its share, and a node still runs at most twice its slots, plus two.

**Left.** Beside a batch that computes, a task gets half a core at best, and p99 is four to six times that alone. `priority="low"` is for that.
