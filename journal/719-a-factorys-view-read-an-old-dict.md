# An app factory's view read an old dict

Subject: Module state

**Found by** a model, testing from outside. 0.4.0 does not have it. After `app = create_app(RATES)`, a Flask view that closed over its parameter had the import's contents in a task, in silence. **It is open.**

**Cause.** The app cannot be pickled, so it is the worker's own, and the program's containers inside it are filled. The search for those stops at functions, and no path leads to such a view.

| option | outcome |
|---|---|
| Search on through the closure of a function of the program's that has no path | Built, and undone. It mended this, and passed all 358 tests of state. But the same search decides which objects stay the worker's own. A fitted model that a column's default closed over came back unfitted, a `requests.Session` lost its cookies, and a view with a lazy pool failed. The tester who had proposed it found those six cases |
| Follow only cells that hold plain data | Not built. It might do, but there was no time to have it tested from outside, and each such rule has broken programs that nobody foresaw |

A task that also names the global has the client's contents. The tester also reported a list that only a `logging.Filter` holds, and a dict that is only a `ContextVar`'s default. 0.4.0 misses both too. They are open, with no fix tried, and each has a case in the same table.

**Test.** "dict in a closure that a library's object holds", an expected failure in `tests/known_issues/test_known_state.py`.
