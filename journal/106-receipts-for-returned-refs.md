# Receipts for returned refs

Subject: Refs and large values

## The problem

[Asking again](88-one-value-for-a-returned-ref.md) left two ways for an answer to rest on two values of a returned ref. The maker could die after a reader had the value and
before the heir had it. Or it could free the value after a minute without its heir, while a third machine kept a copy. Both were found on paper, and no seed had shown either. They have one
cause: a value is read while somebody can still make another.

## Options

Only the last was built.

| option | verdict |
|---|---|
| The heir never runs the call again, and the ref is lost | Gives up the recovery that the manual promises. |
| It is lost only if the heir has taken a result that could have read it | A task that merely holds the ref would cost it its recovery. |
| Each result names the unconfirmed values that it rests on | Nobody waits, but every verdict, value and loan needs a field, and stale copies need a generation. |
| Withhold the value, but let the maker's other returned tasks take it as an argument | Keeps a returned chain fast. Their results must then reach the heir in order after any lost channel, and be discarded with the value. |
| **Withhold the value from all but heirs, until the last of them has it** (1aedbda) | Chosen. Entry 88 had rejected it for its round trip. But that is the trip that every result makes to its owner, so a returned ref now costs what one launched by its heir does. |

## What it costs

A development build, on one loaded host with 2 slots. Each figure is the median of 35 jobs, in three alternating runs.

| tasks that add one | before (0a84c82) | after |
|---|---|---|
| A chain of 200, built in a task and returned | 11.5, 9.5, 10.9 ms | 30.6, 32.5, 36.6 ms |
| The same chain, built by the client | 28.9, 27.6, 28.3 ms | 28.5, 33.5, 30.7 ms |
| 2,000 independent refs, returned | 11.4, 9.7, 10.4 ms | 11.2, 12.7, 12.8 ms |

So **a returned chain takes three times as long**, and more if its client is far away. A task that waits for the end of its chain before it returns pays nothing. A reader also waits while the
heir is stopped, which `test_a_returned_ref_keeps_its_value_through_a_lost_channel` used to forbid.

## How it ends

- A receipt is asked for, and asked for again after a lost channel. An heir keeps only its own lender waiting, so the waits form no ring.
- A ref often comes back to a node that has owned it. That node's heirs so far become borrowers, or each would take the other for the last.
- A value whose heir is evicted, or silent for a minute, is dropped unread. Its readers meet a lost ref and are retried, and a later heir runs the call.

At first a value waited the whole minute for an evicted heir too, and in 20,000 seeds 12 hung, leaked or timed out. Dropping it at once costs a second run where the next heir would have asked in time.

In 500,000 seeds at 22d61ca, two answers were wrong. Both came from the rule that the refs inside a ref go with it when it comes back to a node.

| seed | what happened | fix |
|---|---|---|
| 120275341 | An inner ref came back, but still awaited its old heir's receipt, and was dropped when that heir was evicted. | It is taken back with the outer one. |
| 120067136 | The rule took any inner ref whose maker had ended, even one that was only lent. Its task became a stranger's child, and was cancelled with that. This is older than receipts. | Only refs with the outer one's maker go along. |

A run with more cuts showed a third fault. A later heir's receipt came just before the news that the heir between them was evicted, and the value was dropped all the same. The maker then borrowed it
from an heir that had kept its own loan, and both leaked. One heir's receipt now outweighs another's loss.

The simulation's rule that any two reads of a ref agree no longer excuses a lost channel (22d61ca). The scenes are in `scenes/loans/receipts.rs`.

## What is left

With the change of 8d20c6a, 900,000 fresh seeds (from 121,000,000 and 122,000,000) and 250,000 storms broke no rule about values, answers, hangs or leaks. In two of the seeds a task on a healthy
node lost a ref and ran twice, with a right answer. In the one that was traced (121168055), its node had borrowed the ref from a machine that was then evicted, though the client had it too.

An adopted task can return one ref to two callers. Each becomes an heir, and receipts assume one line of heirs. One-node scenes showed two faults, but no seed has.

- If the doomed caller gives its receipt and the real one is evicted after passing the ref on, the value is read early. A second value then needs the maker's loss as well.
- The doomed caller has the value at once. If the maker is lost before the real one has it, that makes another. Its tasks on the doomed caller's node then read the first, as one title does not give way to another.

Dropping the value when either heir is evicted was tried in those scenes. It ends the early read, but the evicted caller's heir is then told that the ref is lost, and runs the call beside the other caller's value.
So it needs one loss fewer for a second value, and it leaves the second fault. A fix has to give the ref one line of heirs, and the maker does not know which caller is doomed.
