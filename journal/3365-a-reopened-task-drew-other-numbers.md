# A reopened task drew other numbers after setstate

Subject: Records and copies

**Found by** a model tester. After the usual `getstate`, `seed`, `setstate`, a reopened task showed another price than it had returned.

**Cause.** A generator's state is taped at its first draw, unless the task has seeded it. `setstate` brought back the state from before the seed, which was never taped.

**Fix.** `setstate` counts as a seed from outside, so the next draw tapes the state again. That costs a record 2.5 KB or more each time.

**Test.** `tests/debugger/test_restored_generators.py`.
