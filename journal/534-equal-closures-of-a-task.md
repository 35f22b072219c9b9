# Equal closures still shared their changes, if a task made them or they were large

Subject: Pickles, errors and a script's values

**Found by** a model, as what [389](389-functions-that-pickle-alike.md) left. A task made four closures, each with an empty list, and they counted 1 to 4.

**Cause.** Only a client numbered its functions, as a retry had to make the same pickles for its calls to be adopted. A pickle of over 1 MiB had no number.

**Fix.** A task numbers its closures at random, and a call's key leaves the numbers out. A large pickle is numbered too if tasks are all but sure to change it: one of the closure's variables is an empty container, it assigns a `nonlocal`, or something that it holds has been assigned since its last launch.

| option | verdict |
|---|---|
| Count within each task | Two parents would both have a closure 1, and those would share. |
| Number every large closure | `remote(lambda x: model(x))` in a loop would upload the model for each launch. |
| Load a large function anew for each task | A thousand launches of one closure would load its table a thousand times. |

**What is left.** Equal closures of over 1 MiB whose containers all start with something in them.

**Cost** (not measured). A closure over mutable data that a task makes is stored and loaded for each such task, even if it equals the last one.

**Tests.** `test_equal_closures_share_nothing_wherever_they_are_made` and `test_a_new_closure_with_equal_variables_is_adopted`.

**It made ordinary parents ten times slower,** which a model found in testing the change. Each defined a child over an equal list of 20,000 numbers, and took 23 ms for 1.3, as each child was a new function.
A task now numbers only the closures that are all but sure to be changed, as for large ones. So its other equal closures share again.
