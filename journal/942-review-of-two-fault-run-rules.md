# Review of two rules of the fault run

Subject: Tests and their reviews

A model that did not write commit 12858628 checked the two rules that it replaced ([941](941-the-fault-run-on-starved-cores.md)). The findings are model-made.

**The rule for pinned tasks is as strict.** The new excuse needs a fault that the list gives no `undone`, so only a run with faults from outside can have it.
The old rule already took such a fault for a loss, as its 6 s are past the 3 s of silence. All that is new is that the excuse no longer runs out after 21 s, and a node that never returns has no later moment at which it is not lost.
The rule trusts the list of faults, as the others do, unless the node records a task again. This was checked by reading, and by running its doctored records.

**The rule for callers was looser, and is now tightened.** It allowed the only start of each *task* that the paused task's parent attempt had launched. So that parent could launch one role twice,
and both could start during the pause. In the workload, an attempt launches each of these roles once, so the old rule was right to object.

| rule | one parent attempt starts two tasks in one role during the pause |
|---|---|
| Before 12858628 | Caught |
| At 12858628 | Passed by every rule |
| Now: the only start of its *role* below that parent attempt | Caught |

That record is `start_two_siblings_in_one_role` in `tests/promises/test_fault_verdict.py`. A single late sibling is still allowed.
The record that led to the change was lost, so its diagnosis could not be checked.
