# What a step needs

Subject: The marker, steps and `follow`

## The problem

A step fails when a peer that it depends on is lost, or when two of them are cut off from each other. The session learned of those peers
from notices that were sent as the step reached them. About one seed in a million hung because that set was wrong, each time in a new way.

| seed | what the set lacked |
|---|---|
| 78730162 at 67864b7 | The reader's node. It was also the producer's, and its own `Left` came after the arbiter had named it for the reader. |
| 1072515682 at d83e5d3 | A saved job's owner, which got the ref inside a result. No hook ran for that. |
| 78921023 at 67864b7 | The arbiter of another value in the reader's `get`. The reader had been given the step, and waited for that second answer. |

## Options

Only the last was built.

| option | verdict |
|---|---|
| Never end a dependence | The simplest. But a `follow` that waits an hour for a reader would fail with a machine that it left at the start. |
| Fail on any cut that a needed peer reports | No names are needed. But at 800 nodes, any machine's death would fail steps that never touched it. |
| Add the two missing hooks, and number the notices | It mends these three, as the last fixes mended theirs. |
| **Ask in every round** (ad9a492) | Chosen. A session already urges each peer of a step at least once a second. |

Each peer answers from its state. It names those to whom it has lent a followed result, or sent it as an argument. A peer that is new to the
set is asked at once, so a chain costs a round trip for each link. The early notices stay, as a machine can be killed and evicted between two rounds.

An arbiter that owes the step's reader an answer is named only once it has been silent for 3 s. If it is evicted sooner, the step goes on.

Only the arbiter ends a dependence, with `Produced`, and it names its borrowers again behind that on the same channel. So no order between
channels matters. `Left` also let a step forget the producer while the result was still stuck on a cut link.

The cost is that a `follow` now also fails with a peer that has the ref at second hand, though another reader might have come.

## What was measured

With the change on 67864b7, 1072515682 meets the same cut and fails its step after 3.6 s. The other two seeds drift to other orders, so tests of the engine and scenes pin them.

I then biased the simulation, without committing that: two to six faults, five in twelve of them cuts, and six moves in ten a `follow`. Each row is
150,000 seeds from 200,000,000. The counts are too small to show a rate.

| commit | a step did not end | other broken rules for steps |
|---|---|---|
| 812a2f5, before | 1, a late `Left` | 0 |
| 8e05614 | 0 | 2 |
| e57c956 | 0 | 0 |

One of the two was my own, and is in [97](97-the-last-seeds.md#a-word-with-no-margin). The other was old. A saved job's owner told the arbiter that a value went to the store, and did not wait
for the answer. A client read it there first, and the `follow` landed on a later reader. The value is now saved only after the answer (e57c956), so a
cut to the arbiter holds up a marked job's result as it does any other read.
