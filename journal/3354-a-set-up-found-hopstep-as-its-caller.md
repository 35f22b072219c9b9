# A set-up found hopstep as its caller

Subject: Code, files and packages

**Found by** a model tester. A loader that looks for settings beside `sys._getframe(1)` gave its defaults, and a price of 100 for 700. 0.6.0 was right. [Mending the lost fence](3353-a-set-up-lost-its-fence.md) alone would have spread this to every module.

**Cause.** The fence's stand-in put two frames between the function and its caller.

| option | verdict |
|---|---|
| A native wrapper | Only a function's code can be swapped under all of its names |
| Change the function's type, so that calls go through native code | Pickle and the C API test the exact type |
| Give the stand-in the caller's file and globals | It mends only a depth of one |
| Jump from the set-up's first instruction to new ones at the end | It needs an assembler for each version of Python |
| **Move the stand-in's `RESUME` after the call** | Built |

Python hides a frame from `_getframe`, `f_back` and tracebacks until its first `RESUME`, and uses that for shims of its own. The stand-in calls a native method, which enters the fence, calls the function and returns its value or its error. Only then comes the `RESUME`, so a tracer still sees a call for each return, and no exception in a hidden frame.

The stand-in now has the function's own parameters, so `getfullargspec` is right, and defaults that the client has changed apply. `inspect.getfile` still gives hopstep's file until the set-up has run.

**Tests.** The two programs about a set-up in `tests/runtime/state_ordinary.txt`.
