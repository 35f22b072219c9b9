# An app factory's view read an old dict

**Found by** a model, testing from outside. 0.4.0 does not have it. After `app = create_app(RATES)`, a Flask view that closed over its parameter had the import's contents in a task, in silence.

**Cause.** The app cannot be pickled, so it is the worker's own, and the program's containers inside it are filled. The search for those stopped at functions, and no path leads to such a view.

**Fix.** It goes on through the closure of a function of the program's that has no path.

**Open.** The tester also found that a list which only a logger's filter holds keeps the import's contents, as in 0.4.0. A logger goes by its name, so the search stops there. No fix was tried. It is in `tests/known_issues/test_known_state.py`.

**Test.** "dict in a closure that a library's object holds", in `tests/runtime/test_task_state_modules.py`.
