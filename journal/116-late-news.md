# News that comes late

Subject: The marker, steps and `follow`

## The problem

With the [stricter checks](97-the-last-seeds.md#what-is-left), a few storms in 100,000 broke a rule. In most that were the system's fault, the session acted on
something that a message then on its way made false. Each fix has a test that fails without it.

## A stop that is let go, and then adopted

The session [offers a doubted stop](90-offers.md#which-new-stops-count), and lets it go if the offer above it has ended by the time that the nodes know. About one storm in 70,000
then used that work after all, in two ways.

| storm at d0dc2bf | order of events |
|---|---|
| 1120015317 | A launch took the new offer just before the session withdrew it. |
| 1000010400 | A second stop trusted an offer that had been made only for the first, and kept it out. |

| option | verdict |
|---|---|
| Show every doubted stop | Not built. It gives twins, which is why the second look exists. |
| The node refuses to let an adopted attempt go | Not built. It cannot know of an ancestor's adoption on another node. |
| Never offer an attempt again once a stop below it was let go | Not built. The second stop would be shown, and have a twin. |
| **Withdraw first, and look a third time** | Chosen (e59e134). A node's acknowledgement follows its news of any adoption. Until then the offers vouch for no other stop. |

It costs a round trip, and only a stop that is about to be let go pays it. At first a taken offer stayed withdrawn until that round ended, which I took for harmless.
Another owner launched a twin in that time (1121255723). The offer now goes back when the adoption is heard of (151af13), so the gap is one message long.

## The others

| storm | fault | fix |
|---|---|---|
| 1121555726 | An adopter reported a lost channel before its adoption was heard of. The paused task counted as lost, and was later discarded. | A launch at an offer's place counts as its adopter (9d512b0). |
| 1203221852 | An owner had named an eviction, but the session went on moving threads there under its last word. | The owner's word is the eviction, which removes the set of condemned nodes (ac6fc40). |
| 1000135529 | A tracer chose a child for a step that had ended, and the node stopped that child late. | The step must still be waiting (d47ceee). |
| 1122126880, 1121512842 | A job's top-level task had ended. The marker of a second session came to a task of the first's after the sweep had passed that node, so nobody reported the clash. | The node adds the refusal to the sweep. With that change on 8200e08, both storms pass. |
| 1202227480 | A saved job's owner lost the session, erased the saved marker and was evicted before the session heard. The next owner ran the job undebugged, with no event. | After a loss, the saved marker stays for 15 s. Only a scene shows it, as the storm then takes another course. |
| 1000102726, 1121129669 | A node with no lease lost its session, and acted on that only once it had one. It dropped a new attach unreported, and the session showed a stop that had run on. | Both are reported (ac6fc40, acd7cd5). |

I did not keep a lost session's marker for good. A job's next owner would then wait out the grace time for a debugger that was killed hours before.
Nor does the session report every evicted owner that it had lost first, as it cannot tell that from a machine that died while there was no leader.

The node with no lease still drops the new work. I built neither way to avoid it. Acting at once, on the session's word, would resume threads unasked on an evicted node that is cut off together with
its session. Calling the loss off needs every notice that went with the channel to be sent again. Dropping only the old work would need each attempt, task and tracer to record which channel it came under.

## Where the simulation was wrong

- A node that thawed read its workers' progress as of its last turn, so a stall seemed to cost all of its length (14c46da).
- A race was blamed on the pause of an attempt that had ended, or on a pause during a fault that was already under way (9a6996b). With the [credit for stalls](105-a-stall-in-a-race.md)
  taken out, the mended rule fails 8 of 40,000 seeds.

## What is left

At 8200e08, with no fix made on them, 2 of 150,000 seeds failed (`--from 123000000`), and 2 of 170,000 storms (`--from 1123000000`). Three of the four are the node that
drops new work. Its report is true, but the rule sees no fault in the five seconds before it.

With the sweep and the saved marker mended, none of 100,000 seeds failed (`--from 141000000`), and 5 of 150,000 storms (50,000 from 1141000000, 100,000 from 1142000000). All five fail alike without those two changes.

These were not mended. Some were found in builds between two commits, so they may not replay.

| seeds | rule | what happens |
|---|---|---|
| 1121260463, 1121527116 | a paused task is never duplicated | A node has lost the session, and a cut link keeps it from being called again. It runs a retry undebugged, as [90](90-offers.md#limits) says. |
| 1122571583 | the same | After an attach, two earlier attempts had different places for one call, and the retry went to the one with no stop. Its node was an earlier owner of the ref, and its copy held one that was lost there, though the client had it. Mended since: such a copy now gives way to the heir's loan. |
| 1141046233 | the same | A second session catches a task just after the first has gone, and a lost worker then has two attempts retried. Not traced further. |
| 123088468, 123102661, 1123146276, 1142027512 | only what was harmed is reported lost | The node above, which drops new work when its lease returns. |
| 1123145128 | no breakpoint is passed | A stop was let go just before an attempt above it was adopted. Three seconds later a second retry adopted its task. Not traced further. |
| none | the same | A saved job's owner that stays out of the session's reach for 15 s after losing it erases the marker. If it is then evicted, no event comes. |
| 1122577327 | a pause decides no race | A pause of 34 ms led a task into a freeze. A wait does not ask after so short a delay. |
| 1142028210, 1142051696 | the same | Not traced. |
| 1142060288 | answers are right | A debugged task is told at each attempt that a ref is lost, and fails when its retries run out. Not traced further. |
| 122584942 | a task that no fault touches runs once | Its node had first borrowed a ref from another task's owner, which died. |
| 1121375402 | an evicted machine's paused attempt never moves | The node let it go under a lease, and froze before the worker was told. |
| 1122563027 | the same | The check's. It moved before anyone knew of the eviction, and an older copy was taken for its retry. |
| 122325357 | a paused task is never ended | The check's. A cancelled task had been told to move, and its next pause was taken for the one that was shown. |

## The last million

At 900e8b7, with the [stricter rules](56-what-a-fault-excuses.md): a million seeds from 150,000,000, and 300,000 storms from 1,150,000,000. Only the first row led to a fix (f688de9): a node's own loan came round
from an adopted child, and was taken for news that the ref's owner was lost. Two of the second copies were read, and came after an attach and several retried ancestors. In 150624334 the
quick task's machine, which also had the waiter, froze during a step.

| rule | seeds | storms |
|---|---|---|
| answers are right: a retry adopts paused children, returns a ref that it was given, and is told 31 times that a ref is lost | 150936532 | |
| a paused task is never duplicated | | 1150004059, 1150062986, 1150116787, 1150249502 |
| a pause decides no race | 150091175, 150624334 | 1150261071 |
| an order that raised `MachineLost` moves nothing later | | 1150265065 |
| no breakpoint is passed in work that counts | | 1150040793, 1150198822 |
| only what was harmed is reported lost | 150431598, 150775148 | 1150060600, 1150097702, 1150236188 |
| a task that no fault touches runs once | 150672541, 150877079, 150922501 | |
| other timeouts fire as usual | 150284440, 150411584, 150639220 | |

Seed 25515 broke the last rule at 0435989, and was read. A child's machine died, the session detached, and the child's retry waited out [the session's last word](97-the-last-seeds.md#a-sessions-word-and-a-retry) with its caller's timer stopped.

After that fix, at f688de9: a million from 160,000,000, and 300,000 storms from 1,160,000,000. None was traced to its cause.

| rule | seeds | storms |
|---|---|---|
| a ref's value never changes, for a task; both after an adoption and a lost channel | | 1160011499, 1160261142 |
| a paused task is never duplicated | | 1160154545, 1160193191 |
| a pause decides no race | 160587538, 160613525, 160646494 | |
| an evicted machine's paused attempt never moves | | 1160177338 |
| no breakpoint is passed in work that counts | | 1160004532, 1160299125 |
| a step fails only for a reason | 160858141 | |
| only what was harmed is reported lost | 160324013, 160588192 | 1160000628, 1160013896, 1160020803, 1160251709 |
| a task that no fault touches runs once | 160584814 | |
| nothing leaks | 160710657 | |
| other timeouts fire as usual | 160077175, 160234568, 160709320, 160991204 | 1160172404 |

The leak is probably the price of 900e8b7. Without that commit the seed passes, and its run parts from this one just where an earlier owner now borrows from its heir. If the heir has kept a loan from there,
the two are a ring. The commit stays, as what it mends fails a job.
