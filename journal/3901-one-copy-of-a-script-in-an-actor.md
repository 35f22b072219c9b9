# One copy of a script in an actor

Subject: Actors and resources

**Problem.** [Each pickle had its own globals](3266-a-call-ran-with-earlier-globals.md), with [the actor's values copied in](3507-an-actor-kept-an-old-class-setting.md). A model tester showed that any copy goes stale. A kept object read an old rate for ever. A renewed method added to its own total, not the actor's. A passed function's changes and caches were gone at the next call.

**Rule.** An actor has one copy of a script's globals, as the client has. A call's value replaces the actor's only if it has come different from last time, and is not state of the actor's own that it has changed.

| option | verdict |
|---|---|
| Undo the first fix | A loop over rates would again give the first rate each time, which is commoner |
| Copy values to and fro as each call begins and ends | A method that calls a passed function and then reads the total is still wrong |
| Globals that forward to the actor's | Python honours a dict subclass for reads, but not for assignments |
| Load the arguments again if they conflict | It repeats their side effects, and their cost |
| **Load apart, compare, and then give the functions the actor's globals** | Built, and the only one tried |

The earlier entry turned one namespace down because calls that overlap would get each other's values. So a function keeps its own copy in just that case: an unanswered call uses a global that it brings changed. So it does if another client brings another value, which must not change the actor's settings. A kept function sees the latest value, as in plain calls.

Python cannot assign `__globals__`, so `set_globals` writes that field, after checking it. A frame only borrows it, and a `__setstate__` may have started a thread, so the function keeps the old dict alive.

**Digests** now tell apart arrays with equal bytes, closures, and functions inside data. A wrong "equal" would now keep an old global, where it had only kept a class's attribute.

**Cost.** A call that brings a script's function digests its globals, which it did before only for those that the actor had too. Other calls test one dict's length.

**Left.** A function that keeps its own copy assigns only that. A client cannot reset a global to the value that it sent last time. A container that the client has changed is replaced, so the actor's other names for it keep the old one: nothing shows whether the client changed it or assigned a new one.

**Tests.** `tests/runtime/test_actor_arguments.py`.

**My mistake.** To see a task's pickles too, an actor replaces cloudpickle's function that fills a function. Every pickle that the actor made then named hopstep's, and its readers kept those functions for ever. The replacement now has the original's name.

**Two regressions,** found by a model tester. The digest left out a function's attributes, and the globals of functions inside data. So a helper kept an old attribute, and calls that overlapped got the first one's rate through a dict of rules. It now has both.

**A third.** A call's argument was no longer the object that its globals held, as the actor kept the first call's: `TABLE.get(plan)` gave 20, 0, 0. A global that only calls have brought, and nothing has changed, now gives way to each call's own. One that holds state or is in use still parts from the argument.
