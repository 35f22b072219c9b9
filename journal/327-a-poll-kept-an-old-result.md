# A poll kept Monday's result for Tuesday's job

Subject: Saved jobs and their store

**Found by** a model, testing 0.4.0 from outside. A `Job` whose `result(timeout=)` had timed out held its result without limit. After the retention, and another client's `submit` with the key, even a new `Job` in that process gave the old one.

**Cause.** [A poll's answer is kept](../docs/saved-jobs.md#guarantees) for the next call, and only the process's own `submit` dropped it.

**Fix.** Each answer says for at least how much longer the store keeps it, and is not given again after that. The group's clock is never fast, so that errs on the safe side.

"No such job" had the same fault, and it can change at any moment. It is given once, as a loop of polls must hear it some time. A `result` that may wait a second or more asks again before it raises that.

Always asking again in a blocking call was rejected: a poll would still get the old value.

**Tests.** The two for polls in `tests/control/test_keys.py`.
