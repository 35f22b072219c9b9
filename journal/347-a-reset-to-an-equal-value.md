# A reset to an equal value never arrived

Subject: Module state

**Found by** a model, testing 0.4.0 from outside. `RNG.seed(42)` before each of three launches gave 654, 114 and 25. So with `SEEN = []`, if the task appends.

**Cause.** The state's pickle was the same, so the worker kept its copy, which the last task had changed.

**Fix.** The state has a *generation*, which rises whenever the watch sees another object anywhere in reach, or a module's `Random` is seeded. So each reset gets new processes.
A change in a library's object does not count unless it shows in the pickle: using a logger or an engine changes those all the time.

| option | verdict |
|---|---|
| Watch the state in the worker, and load it again after a task has changed it | Each task would start with empty caches and open its own connections. A generator that was seeded once would give every task the same numbers |
| Count the client's assignments | Chosen. A state that comes back no longer finds its old workers |

**Also mended.** A generator that had been seeded and then drawn from stayed at home, as it looked like one with no seed. `Random.seed` now notes which it is.

**What is left.** A reset that changes nothing in the client cannot be seen: clearing an empty dict, or `RandomState.seed` with the seed that it has. No dict watcher fires for it, nor for `_table = None` where that is `None`.
Replacing the native `clear` methods would show the first, at the price of writing into the interpreter; that was not tried. Resetting before each task whatever the program might reset would reload every cached model.

**Tests.** "reset to an equal value", "same seed again" and "seeded and drawn from", in `tests/runtime/test_task_state_kinds.py`.
