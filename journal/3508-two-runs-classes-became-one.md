# Two runs' classes became one

Subject: Pickles, errors and a script's values

**Found by** a model tester. A task read the saved results of two runs of a script, whose class read a global that differed. It priced both by the first: 20 and 20, where the client gave 20 and 30.

**Cause.** A task takes another run's class for one that it has already, if the text is the same, so that `isinstance` and `except` work on old results. That digest leaves out globals.

**Options.** To put the globals in that digest would part the task's *own* class from an earlier run's, which the client keeps together, and would change the digests of stored results. Never to merge two other runs would make their equal records unequal.

**A failed attempt.** A class's pickle got a second digest, of the numbers and strings that its methods name, and two classes stayed apart if that differed. That gave 20 and 30. But a record compares the bytes of each launch, so every record of an earlier release that passes a script's object seemed to differ as it was opened. `test_a_releases_kept_job_is_listed_and_runs_as_it_did` showed it, and the change was undone.

**Still open.** The reader must choose the class before it has the methods. The digest could travel beside the pickle, where records do not compare it.

**Test.** `test_a_task_tells_apart_the_classes_of_two_runs`, an expected failure.
