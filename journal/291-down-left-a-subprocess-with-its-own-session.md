# `down` left a subprocess that had a session of its own

Subject: Operating and security

**Found by** a model, testing from outside. A task's `subprocess.run(..., start_new_session=True)` outlived `down`, and ran beside the job's next attempt after `up`.

**Cause.** `down` found processes by the node's session. The fork server, which ends a worker's descendants, was killed first.

**Fix.** Before it kills anything, `down` adds every session that a process below the node has made. Workers are subreapers, so a daemon's parent is still among them.

**Left.** One that starts between that look and the kill is missed, and so is one whose node was killed in some other way.

**Test.** `test_down_ends_a_subprocess_that_has_a_session_of_its_own` in `tests/runtime/test_task_signals.py`.
