# A retry waited for a lost node beside an idle one

Subject: Scheduling, retries and cancelling

**Found by** a model, in the simulation (storm 1100296230 at 3ff62c0). It needs no debugger. A worker died as it started, so its node declined the task. The next node ran it, and was lost, as was the third. The retry then stood still, though the first node was idle.

**Cause.** When only nodes that have declined a task are left, it waits up to five minutes for the node that took it. That suits a node that is too small. But the decline was one worker's death, and was never forgotten.

**Fix.** When a task's machine is lost, those that declined it are asked once more. If they decline again it waits, as before.

**Cost.** One more round of declines for each lost machine.

**Wrong guess.** I first took it for a task that needed more slots than the last node had.

**Test.** `a_node_that_once_failed_to_start_a_worker_is_asked_again_before_a_lost_one_is_waited_for` in `crates/sim/src/scenes/backups.rs`.
