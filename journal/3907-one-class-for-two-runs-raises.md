# One class for two runs now raises

Subject: Pickles, errors and a script's values

**Problem.** A task [priced two runs' quotes by the first run's rate](3508-two-runs-classes-became-one.md). The reader must choose the class before it has the methods, and a new digest in the pickle broke old records.

**Fix.** The methods come just after that choice, so the task compares them then, with their globals. Each that differs is replaced, for that task, by one that raises `StateError` and names the cause. The objects' data and their other methods still work, so a task that only adds up thirty days' results is not refused.

**Left.** The methods that loading needs, such as `__eq__`, are not replaced. A class that came with the task's own function or arguments still stands for an earlier run's, as the client's does.

**Test.** `test_a_task_never_prices_one_runs_object_by_anothers_globals` replaces an expected failure that wanted both prices.
