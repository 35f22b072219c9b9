# A client lost a ref with another caller's node

Subject: Refs and large values

**Found by** models, and left in [1525](1525-a-second-callers-ref.md). A module kept a pending ref, and returned it to a task on another node and then to the client. That node was killed, and the client got `ObjectLostError`.

**Cause.** A pending ref has one line of owners, so the client only borrowed it. A task that loses a loan is retried, and a client cannot be.

| option | verdict |
|---|---|
| Hold the second result until the ref has its value | A caller that wants the ref in order to cancel it would hang. Not built |
| Run the second call again in a new process | It would run twice with no fault. Not built |
| Give the second caller a ref with another id | The two would not be equal, and every value that holds one would be rewritten. Not built |
| Make the client an owner at once, and tell the first caller afterwards | If that is lost meanwhile, it may have passed the ref on, and two peers run the call. Not built |
| **The client asks the line's last owner for the ref, and takes the result only then** | Built, in `objects/titles.rs` |

1525 had rejected this because the first caller may return the ref in turn. But that return can be a loan: a process serves one client, so the only client that the ref can reach has it already.
If the line is broken before the client has joined, its task is retried in another process. With no retry left it gets the result as before.

**Cost.** Such a result comes one round trip later for each owner, and waits for the eviction of one that is silent. Five results with the same 5,000 refs took 0.24 to 0.39 s, against 0.22 s in one run before, on a busy host.
The first caller now reads the value only after the client has it. A client that shuts down gives its place up.

**My first version** did that to a saved job too. I had taken it for a fair cost, and a model that tried it showed that a killed or suspended client then stalled the job.
So if a saved job has the ref, nobody waits for the client's receipt, and the client never runs the call. It can still ask any earlier owner for the value.

**Left.** In that case the ref is lost if its value comes while the job's node is silent or dead, before the client has heard of that: `test_a_kept_ref_outlives_the_silent_node_of_a_saved_job_that_had_it_first`.
The client cannot know whether the job has read the value. Only the maker could, if it kept a copy for as long as the client might ask, and knew that no other owner would run the call. That was not built.

Only a task's result waits for its refs. If a lent ref comes inside the value of a returned ref, the client asks in the same way, but a loss within that round trip still reaches it.

**Tests.** `tests/runtime/test_refs_with_two_callers.py`, and the scene `a_ref_whose_line_a_client_has_joined_is_only_lent_to_its_makers_caller`.
80,000 seeds broke two rules, and the old code breaks the same ones on those two seeds. Simulated programs keep no refs in modules.
