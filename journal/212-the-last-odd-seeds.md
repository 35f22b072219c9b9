# The last odd seeds

Subject: The simulation and fuzzing

These are the failures of a million seeds from 5,000,000 at a285c48 that were no race, timeout or second copy, and no [wrong reader](211-first-readers.md).
The storms, from 1,100,000,000, are of 200,000 that ran at ced5f90.

| seeds | what happened | the invariant, and the fix |
|---|---|---|
| 5156506 | A followed task was adopted, so its old result came as lost. Readers of a lost ref end before they claim, and the step stayed armed. | A followed result has a reader or fails its step. One that comes as lost now fails it. |
| 5563589 | A node took a value from the store, and kept its loan for a step's sake. It then returned the ref to its lender, which took a loan with the title. Neither was ever repaid. | Loans form no ring. A node that has the value, or is sent it, takes no loan from its own borrower. |
| 5223968, 5032763 | The alarm of an ordered wait outlived the wait. | Mended with the clocks. |
| 1100131697 | **A hang.** A node dropped a silent session for which it ran nothing, and with it a result that the session had promised to a launch. The launch asked again, and waited for ever for news of that orphan. | A watch ends in `Adopted` or `Over`. So a watched orphan now counts as the session's work. |
| 1100150367 | A session that had been deaf for 27 s had expired, and its paused task had been retried. It then vouched for the evicted node, before it read that it had expired. | A session gives its word only while it holds back retries. Once a node has ended its channel, it gives none until that node has answered. |
| 1100118464 | A step was armed on a copy whose owner was out of reach. A new loan replaced the copy, and the step was forgotten. | The step fails. |
| 1100198388 | An earlier owner dropped a value whose heir was evicted, and then borrowed it from a second heir, which had a loan from it. | It fetches the value and takes no loan, as it does for a spoilt copy. |
| five, such as 5193368 | A task opened a job again, and its node asked for the job's pace with no session anywhere. | It now repeats the ordinary request to watch the job. The owner tells a watcher the pace only if there is one. |

## Where the oracle was wrong

| seeds | what happened | the rule now |
|---|---|---|
| five, such as 5467665 | A step needed a client that had been killed a minute before, and said so. The oracle allowed only harm of the last 5 s. | A killed client may be named at any time. |
| 5488665 | A task with no retries left waited to adopt its lost attempt, could not, and failed for that loss 14 s later. So did the step into it. | A step may fail with its own target's loss, if that machine was evicted and had been sent the task. |
| 5165241 | A task returned a ref whose inner ref was lost with the machine that made it, and was retried. The oracle looked only at the machines of the task and its ancestors. | If an attempt ended for a lost ref, the machines that made its refs count too. |
| 5242537 | An adopted task followed its ref under the old id. | The model now has the [new id](210-one-value-for-an-id.md), as a real task does. |

## Fresh runs

At 53e98d3, 400,000 seeds from 30,000,000 and 120,000 storms from 1,200,000,000 had no second value, no wrong reader, no late step and no hang.
Of the 39 that failed, 36 were races, timeouts or second copies. These are the others:

| seed | what happened | since |
|---|---|---|
| 30109891 | The first ring again. My first fix asked that the lender have the value already, and this one had never fetched it. | Mended. |
| 30299950 | An evicted node woke, read that a cancelled task had resumed, and interrupted it. Its next pause was further down the same batch. The oracle knows of a pause that is still unread in the worker, but not of this. | Not changed. A task that has just been resumed may go on. |
| 30395915 | A `pause` failed because a machine that had no part in the job was silent, and might have had a twin of the task. | Not changed. The error is true, but may be needless. |

## Two that were found by reading

- The terminal's `bt` failed if the stop's machine was lost while the ancestors were asked. It now shows the frames that the stop came with. My first two tests passed
  or failed for other reasons: the terminal drops a stop once its loss is reported, so only a `bt` that is under way can meet one.
- A catch's match past the limit of 1,000 stops spent its catch and ran on. Its key was then given to the task's next stop, which passed for the match.
  A match now always stops, as a landing does, and no key is kept.
