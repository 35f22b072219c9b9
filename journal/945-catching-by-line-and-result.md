# Catching by line and by result, with no tracing of production

Subject: Attach, catch and a session's life

**Problem.** A model tried hopstep on a pricing service, and had no way to find one wrong price in 500. A catch saw only arguments and errors.
A node cannot tell which tasks will come to a line of a helper, so any task may match. Whatever watches for the line is paid by all of production.

| option | verdict |
|---|---|
| Mark all traffic, and set a conditional breakpoint | Measured below. Every job would be attached, and every task moved to a debug worker. |
| Work out which functions can reach the line | Not built. It is a guess, and a wrong one misses the match in silence. |
| Give the function new code, with a call on that line | Not built. A script's functions are pickled with their code, so the call would travel to children and change their keys. |
| Test the result in the worker, after the function has ended | Not built. Its frame is gone by then, and holding the frame would delay its variables' finalizers. |
| **Events only for the code that the catch names** | Built. |

From Python 3.12 that is a second tool of `sys.monitoring`. A worker keeps it from the first offer until its node says that the catch has ended.

Python 3.11 has only a trace function, which slows each instruction of its thread. So a frame evaluator (PEP 523) is installed while a watched task runs.
It turns the trace function on in a frame that has the line, and off in what that calls. A result needs no tracing: the frame is still whole when it comes back
to the evaluator, which makes it the innermost again for the test. Under an evaluator each call takes C stack. So 100 calls deep it steps aside, and that thread is traced instead.

`benchmarks/catches.py`, CPU ns on 3.11 / 3.14. It was a development build, and the host's 32 cores had a load of 87. The [manual](3100-the-manuals-figures-of-earlier-builds.md#catches-and-snapshots) has the rest.

| | a turn of arithmetic | a call elsewhere | a pass of the line | an empty task |
|---|---|---|---|---|
| no catch | 66 / 45 | 46 / 39 | 45 / 37 | 4,617 / 4,417 |
| marked, with a breakpoint | 307 / 59 | 377 / 54 | 4,380 / 2,869 | 38,577 / 142,824 |
| a catch by line | 69 / 53 | 129 / 48 | 3,192 / 1,355 | 6,680 / 6,179 |

So on 3.11 a task that never comes to the line still pays about 80 ns for each Python call. Only `sample` spares it that.

## The evaluator changed answers

The first version passed all of its tests. But 3.11 moves a call's arguments into the new frame, and under an evaluator it copies them.
`grow(numpy.zeros(3))` then raised in `resize`, and `del` of a parameter freed nothing. 3,104 of CPython's own tests, run as watched tasks, did not show it.

The evaluator now puts `None` in place of the caller's copies. A running frame does not record its stack's depth, so that is worked out once from its bytecode.
Searching the stack for the arguments was not built: slots above the top hold stale pointers, which could match.
A call elsewhere took 112 ns before this, and 129 ns with it, which is within the noise. The same 3,104 tests give the same outcomes with and without a catch, under `PYTHONMALLOC=debug`.
