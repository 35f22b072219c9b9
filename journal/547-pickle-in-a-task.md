# A task could not pickle an object of the script's

Subject: Pickles, errors and a script's values

**Found by** a model, trying ordinary programs on 0.5.0. 0.4.0 has it. `pickle.dump(model, file)` failed in a one-file program, and so did loading that checkpoint.

**Cause.** `pickle` looks a class up in `__main__`, which in a worker is hopstep's own module.

**Fix.** That module answers for a name that it lacks with the task's global of that name, or else the copy of that class which a task was given last.

To put the script's globals in a real `__main__` would need one for each function and state that the worker has loaded, and a pool's spawned process would try to run the script.

**What is left.** A class that the task neither names nor is given is not there, and the error says so.

**Test.** `test_a_task_can_pickle_the_scripts_objects_itself`.
