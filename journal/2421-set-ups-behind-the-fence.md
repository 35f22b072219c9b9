# Set-ups behind the fence

Subject: Code, files and packages

**Problem.** A lazy getter that the client has run runs again in each worker, in the middle of a task. Its native code and commands could destroy rows, and its appends were doubled. [The fence](2420-a-fence-at-the-system-call.md) needs a place to begin and to end, and the task round it must run untraced.

| way to find those places | why not |
|---|---|
| Compile the module with a `with` round each set-up, as a trial did | It moves every offset that the guards and the debugger use, and each step would meet the new line |
| `sys.settrace` or `sys.monitoring` | On 3.11 the debugger owns the one hook, so marked work would be judged otherwise than production |
| The tripwire through the whole task, with a look at the stack | Tasks would pay for each call, for as long as the set-up has not run |
| Replace the module's global by a wrapper | It misses `from m import get`, a method, and the function inside a `functools.cache` |
| **Swap the function's `__code__` for its first call** | Chosen |

The function gets a stand-in for its code, and a `__wrapped__` with the real one, so `inspect.signature` and the debugger take it for any decorated function. Both are undone once a call has returned with no refusal. Only whole calls can be fenced so. A function that calls anything outside its set-up is left alone, as that may be the task's own work. That loss stays listed.

**Appends.** A set-up may not append to a file that it has opened. To drop the row instead would give the plain call's file, but would lose a task's row where the analysis has mistaken a function for a set-up. A getter that logs "connected" is far too common to refuse, so a library's `open(path, "a")` is made with the fence paused, and the policy never learns of it.

**Cost.** Each set-up that the client has run, and that runs only once, now goes with the state. Before, that was so only in a program with a database library. Functions with different such set-ups no longer share workers. That was not measured.

**What it breaks.** A set-up that writes a SQLite row with the value that it has now raises, as an import does.
