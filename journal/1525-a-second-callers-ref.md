# A ref's second caller

Subject: Restarts, backups and recovery

**Found by** models, and left in [1430](1430-a-ref-that-was-returned-twice.md). Two tasks returned one pending ref, to a task on another node and then to the client. The client had only a loan, and lost the ref with its maker's node.

**The named fix failed on paper.** It appends the client to the first caller's line. But that caller may yet return the ref to a client of its own, and clients pass nothing on. One of the two would borrow after all, or both could run the call.

**Fix.** The client stays a borrower, and borrows from the ref's later owner too, until it has the value. That owner runs the call again if the maker is lost, even if its own task has dropped the ref. Nobody new can run the call, so there is no new way to two values.

**Two values.** One more way showed in reading that code, and is closed: a client was handed a value that was still withheld from everybody else.

An adopted task's second caller now gets a loan too, if the first is a node that answers. 1430 had rejected that for every first caller, as the eviction of a silent one would take the value along with no further fault.
The cost is that a further fault now retries that caller, or gives its client `ObjectLostError`, where the call could run twice. 40,000 seeds from 1,520,000 broke no rule, but may never reach the case.

**Left.**
- If the first caller's node is lost, the maker must drop the value, since that node may have passed the ref to one who runs the call. The second caller gets `ObjectLostError`: `test_a_kept_ref_outlives_the_node_of_another_caller_that_had_it_first`.
  So it does with the maker's node, if the first caller is another client. A fix would have each owner tell the maker before it passes a ref on, which is a round trip more for each. It was not tried.
- An adopted task's first caller may be silent and then come back. Both are then owners, as before: `a_ref_that_an_adopted_task_returns_to_two_callers_is_not_read_on_the_doomed_ones_receipt`.

**Tests.** `test_a_kept_ref_that_another_caller_had_first_outlives_its_node`, and the scenes `a_client_is_not_given_a_kept_refs_value_before_its_later_owner_has_that` and `a_ref_that_an_adopted_task_returns_to_two_callers_passes_only_to_the_first`.
