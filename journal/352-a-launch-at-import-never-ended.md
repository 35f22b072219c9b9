# A module that launched its own function never finished importing

Subject: Module state

**Found by** a model, testing 0.4.0 from outside. Each worker imported the module to run the function, and so launched it again.

**Fix.** A worker refuses to launch a function of a module that it is still importing, and the error says what to do. The client does not refuse, as a module may launch only where it is not in a task.

**Test.** "launch at import", in `tests/runtime/test_task_state_kinds.py`.
