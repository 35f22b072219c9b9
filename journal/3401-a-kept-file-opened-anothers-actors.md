# A kept file let an engineer kill another user's actor

Subject: Operating and security

A model tester gave an engineer another user's kept job. The engineer's `rerun` found that user's live actor by name, and `allow` killed it.
The opposite was wrong too: an on-call engineer's allowed call of production's actor raised `PermissionError`.

**Cause.** A copy looks for names as its original's user, and a file says who that is. A call compared the copy's own user with the actor's, and a kill compared nothing.

**Fix.** `Options::namer` gives another's user only if the copy's own user has the `oncall` role. Look-ups and calls both go by it. Comparing the unchecked name, as was first suggested, would have let a file call anybody's actor.
A kill now carries an engineer's user, and the actor's owner refuses it for another's actor with `PermissionError`. No way is known by which an engineer still gets such a handle, so that second check has no end-to-end test.

The other orders were read. Cancels, retries, logs, failures and records go through surveys, in which a task asks as an engineer of its own user. A job's result checks `is_engineer`, which a copy takes from its session.

**Tests:** `test_a_kept_file_leads_an_engineer_to_no_actor_of_anothers` and `test_an_oncall_engineer_can_allow_a_call_of_productions_actor`.
