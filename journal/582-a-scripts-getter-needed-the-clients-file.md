# A script's getter needed the client's file

Subject: Module state

**Found by** a model, [testing from outside](475-what-the-last-repairs-of-module-state-broke.md). 0.4.0 has it too. `settings()` had the client's value in a task, but [ran there first](548-a-scripts-cached-settings.md), and failed on the client's file, variable or arguments.

**Fix.** An error in that run is ignored, unless the getter plainly sets up a library other than logging: the task would then go on without that. It does not run if it would add rows or empty the client's log.

To run it only if it plainly sets a library up would lose `warnings.filterwarnings`, and all else that the guess misses.

**A second bug,** which a model reported, was new since 0.4.0: a getter that notes the pid gave the client's. One that names `getpid` now keeps the worker's value.

**What is left.** It prints twice. One that reads the client's file and then sets a library up fails, with that file's error.

**Tests.** "getter", in `tests/runtime/test_task_state_set_ups.py`.

**One part was undone.** A model showed that a getter which adds a row may also change a library through a local, as 0.4.0 let it. One that adds rows runs again, and doubles them.
