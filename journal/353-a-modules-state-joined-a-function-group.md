# A module's state could shift a group's functions

Subject: Module state

**Found by** a model, reading the code for the new design. A group's functions are numbered in the order in which they are loaded. Loading a group can import a module, which loads that module's state.
A script's remote function in there was counted too.

**Fix.** State is loaded apart from any group.

**Test.** "script's remote function in a module", in `tests/runtime/test_task_state_kinds.py`.
