# Nested tasks drew the same numbers

Subject: Pickles, errors and a script's values

**Found by** a model, [testing from outside](475-what-the-last-repairs-of-module-state-broke.md). 0.4.0 has it too. An unseeded generator that went down two levels of tasks repeated some numbers.

**Cause.** [The new seed](535-an-unseeded-argument.md) came from the state and a count. The first task has its parent's state, so its launches had its siblings' seeds. And the first task's copy of a `random.Random` passed for seeded, as loading it calls `setstate`.

**Fix.** The launcher's depth goes into the seed, and that copy is marked as unseeded. The task's id would differ in each run, where a computed seed must repeat.

**Test.** `test_nested_tasks_draw_different_numbers_from_an_unseeded_argument`.
