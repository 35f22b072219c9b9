# A task did not know the class of an earlier run's result

Subject: Code, files and packages

**Found by** a model. A task read a saved result that an earlier run of its script had made, and `isinstance` was false.

**Cause.** Only a client took its own class for one with the same name and definition.

**Fix.** A task does so with the classes that it has been given. That comes before the look-up by id, as the worker may have served the earlier run too.

**Test.** `test_a_task_knows_the_class_of_an_earlier_runs_result`.
