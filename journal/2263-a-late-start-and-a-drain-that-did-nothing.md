# A late start after a stall, and a drain that did nothing (open)

Subject: Checks from outside, and users' trials

**Found by** models, in a recorded run and as an operator. No fix was built. Both tests are expected to fail, and neither is strict, as timing could hide either.

| how it shows | cause | a fix, by reading | test |
|---|---|---|---|
| A node stalls, and a task starts there after its caller has got `DeadlineExceededError`. In a recorded run that was 14.8 s late | The node counts the time that is left from when it reads the task, and relies on reading the news that it is late in the same turn. The finder inferred that it does not if the client has changed links meanwhile | A task with a deadline that is read just after a stall would wait for its caller's word, as a retry does | `test_a_late_task_does_not_start_after_its_nodes_stall` |
| `SIGTERM` stops a voter, and its vote moves later. `hopstep drain` then says that it has left, but saving waits for it after the next full stop. Nothing is lost | A drain of a node that has left records nothing | The command could say so, or store that the node is gone for good | `test_a_voter_is_not_awaited_once_a_drain_says_that_it_has_left` |

What [2201](2201-a-running-client-went-back.md) left now has `test_a_running_client_refuses_the_old_nodes_once_its_file_does`.
What [2002](2002-an-editors-target-went-by-a-bare-name.md) left has `test_step_into_target_tells_functions_of_one_name_apart`.
