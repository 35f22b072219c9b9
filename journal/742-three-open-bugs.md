# Three open bugs: idle nodes, a pool's race and a polled result

Subject: Holds, timeouts and races

A model found each from outside. 0.4.0 has all three, and no fix was built.

| bug | cause | why it is open | test |
|---|---|---|---|
| A task that waits for `memory=` stays beside idle nodes, and is not handed on by a drain | Only attempts that wait for a slot are moved | Nodes do not say how much memory they have free, so it could go to and fro, or to a node that is too small | `test_tasks_that_wait_for_memory_move_to_an_idle_node` |
| A pause changes the winner of `as_completed` over a pool's `get`s | Read, and not traced: only refs' futures are put in order | Separate threads' waits would have to be ordered as one race | `test_a_pause_decides_no_race_between_a_pools_gets` |
| A client that lives through a restore gives a result that was given up, for up to a minute | It keeps a polled result so long, and its runtime is not told of the new cluster | There was no time to test a change to that path. Restarting clients avoids it | `test_a_client_forgets_a_result_that_a_restore_gave_up` |

Two more finds lose nothing, and the manual now steers round them. They have no test. A second restore of one backup refuses the nodes that are not in it, as their cluster is a sibling of the new one.
And after going back to 0.4.0 by copying over the folders, the next upgrade can ask for a token, as the stamps of 0.5.0 are still there.
A third costs only time, and was not traced: after a detach with every node down, a saved job waited about 18 s once they were back.
