# Review of four scripts that fail on 0.5.0

Subject: Restarts, backups and recovery

This review is model-made, by a model that wrote neither the scripts nor their adapted copies. The scripts first showed bugs in 0.4.0, and are not in the repository.
[296](296-review-of-checks-changed-since-0.4.0.md) judged the copies by reading them. Here they were run too.

| script | does it ask for more than a promise? | is its copy as strict? | on 0.5.0 |
|---|---|---|---|
| `lost_majority_with_a_running_survivor.py` | No. 0.4.0's manual said that missing names on empty folders carry on from the newest log | **No.** It restarts the survivor, which was the original's control, and gives a token. The check of the result is the same | The original waits, and the copy passes |
| `empty_voters_never_rejoin.py` | No, for the same reason | **No,** in the same way | The same |
| `restored_voters_leave_other_nodes_deaf.py` | No. In 0.4.0 the newest log won once every voter answered | For its bug, yes: the two other nodes run throughout, and the later waits and checks are the same. It gives a token, which the original did not need | The same |
| `old_attempt_moves_on_an_island.py` | No | It has no copy | It passes unchanged, 2 runs of 2. In the run that failed, its cluster had not formed in time |

**So 0.5.0 withdraws a promise of 0.4.0, and the first three originals will go on failing.** I looked for a way to keep it, and found none that is safe.

| way to go on with no token | why not |
|---|---|
| Every voter answers, and the others are empty | A voter that has handed on its vote has no store either. That is [300](300-which-log-is-the-clusters.md), which lost every result |
| The same, but only if the survivor never stopped | It may have been cut off while the others confirmed results. Their keys would run again, with no word |
| The same, but only if it had a lease until they fell silent | A majority confirms a result without it. And a data folder that is not mounted yet looks empty, so the store may still exist |
| Every voter has a copy, though a running node has seen later entries | That node proves that the copies lack something |

The originals' own bugs are gone: the nodes say for whom they wait and how to go on, and after a restore the nodes that ran on hear of revocations.
`tests/control/test_recovery.py` has each case.

**A fifth, `captured_ref_lost_after_its_call.py`,** fails with `KeyError`, and so does its control. It needs two tasks to share a process, which nothing promises: the second
function's first launch reaches more globals, and so begins a new state. With one earlier launch that names that function, and no other change, it passes in 2 runs of 2.
`test_a_captured_ref_that_a_module_keeps_can_be_read_by_the_next_task` has the case. No second model has checked this adaptation.
