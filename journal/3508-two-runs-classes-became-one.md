# Two runs' classes became one

Subject: Pickles, errors and a script's values

**Found by** a model tester. A task read the saved results of two runs of a script, whose class read a global that differed. It priced both by the first: 20 and 20, where the client gave 20 and 30.

**Cause.** A task takes another run's class for one that it has already, if the text is the same, so that `isinstance` and `except` work on old results. That digest leaves out globals.

**Options.** To put the globals in that digest would part the task's *own* class from an earlier run's, which the client keeps together, and would change the digests of stored results. Never to merge two other runs would make their equal records unequal.

**Fix.** A class's pickle has a second digest, of the numbers and strings that its methods name. Two classes stay apart if that differs, unless one came with the task's function or arguments.

**Left.** Other data, the globals of helpers, and results that were saved with no such digest are not compared.

**Test.** `test_a_task_tells_apart_the_classes_of_two_runs`.
