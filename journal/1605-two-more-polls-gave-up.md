# Two more polls gave up in a pause

Subject: Holds, timeouts and races

**Found** by a model's review of [855](855-a-clock-below-python.md). A parent polled for its paused child's file in a `while` that counted its turns, or in a `for` that rested on an `Event`. It gave up during the pause.

**Cause.** Only a `for` was known to count turns, and only `time.sleep` to be its rest.

**Fix.** A `while` with several ways out counts its turns if one of them tests a local that the loop changes by `+=`, `-=` or `*=`. In a loop that counts, `Event.wait` is a rest too.
The first form took `Event.wait` for a rest in any loop. By reading, that let the timeout in `while todo: if not ready.wait(3): raise` fire, so it was narrowed.

These are two more shapes for a guess that [no rule replaces](1021-plain-readings.md). A `while` that counts and does other work now waits for the resume, as such a `for` does.

**Not built.** A coroutine's poll under `wait_for` has the shape of a heartbeat, and to stop its loop's clock would stop every timeout there. It stays open.

**Test.** Two more waits in `test_a_parents_wait_ends_as_it_would_with_no_pause`.
