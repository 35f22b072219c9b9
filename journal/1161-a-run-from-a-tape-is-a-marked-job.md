# A run from a tape is a marked job

Subject: Records and copies

[1160](1160-tapes.md) gives each recorded task a tape. This entry is about stepping through one. The aim was to get from a wrong price to its line with no production task paused, from Python, the terminal and editors alike.

## Where the run lives

These options were reasoned about, and only the last was built.

| option | against it |
|---|---|
| The node answers the run's requests from the tape | Every message of a worker needs a second meaning in the runtime, and the recorded ids must be kept out of its tables, where the originals may still be |
| The run really launches its children, each from its own tape | `into` would be free, but opening one task would run the whole job, with a process for each task |
| The tape is the argument of an ordinary marked call, and the worker answers itself | The session needs a client of its own |

With the last, the runtime knows one thing about it: not to record it. The worker mints the recorded ids again, so a launch's pickle is usually the same to the byte. It sends its node only the messages on a short list, so a new kind of message is held back by default.

`open`, `back` and `up` are steps with no origin, like `pause`. The step's id rides in the call, and the run's first stop lands it. So timeouts, `wait` and `cancel_step` needed no code.
For `into`, the tracer searches the line as usual, and its choice goes to the session as `Progress::Recorded`. My first version failed every time with "the task ended before it came to another line": the agent still expected the parent to land the step.

The engine keeps the run's own ids, as its tables are about live attempts. A stop gets the recorded task's id and node only as it leaves the engine.

A run's result is its first difference, never the task's value or error. Otherwise each look at a failed task would add a failure to `hopstep failures`.

## The comparison

A second run goes to the end unseen, at the same time. Running it first would make `open` as slow as the task. `stop.differs` waits for it, and the terminal waits up to 5 s before its prompt.
It costs a second process, and a second round of the imports' effects.

The seeded test found one real hole at once. `random.gauss` makes two numbers and keeps one in a Python attribute, so a task could use a number that an earlier task had drawn, with no call into C. That spare is now taped.

The test with a lost node found another. The children of a lost attempt have tapes too, and were listed under the retry as if it had launched them, with results that it had never read.
A child now belongs to a task only if that task's tape minted its id.

## Confinement

The filter is that of expressions' copies, plus what a worker needs to reach its node and fork such copies. It fails a call with `EPERM`. An audit hook turns the calls that Python makes into stops, with the path or the address.
A trap for native calls was left out: its handler cannot tell an import's harmless probe from the task's own write, as it does not hold Python's lock.

A filter does not stop a write to what is open already, so such files, connections and shared mappings are replaced first. My first parse of `/proc/self/maps` split `rw-s` at its dash and so found no mapping. A test that writes through one showed it.

### When it begins

At first it began once the call was loaded, so that imports could open their logs. A model-made check showed the loss: an argument whose `__setstate__` opens its file with "w" emptied what the real task had written. I had taken loading for importing, and my test of open files even used arguments to open them. It now uses an import, with the same assertions.

| option | against it |
|---|---|
| Confine before the imports too | No task opens whose module has a log file or a connection |
| Only the audit hook while loading, and the filter afterwards | Native code in a `__setstate__` still writes |
| Read the modules' names from the pickles, import them, confine, and then unpickle | A task whose argument connects as it is unpickled no longer opens |

Only the last was built. A name that the reader misses is imported under the filter, so a miss can fail a run and cannot lose data. A module's state is unpickled as its import ends, and so is still outside, as in any new worker.

## Mended code

`--code` replaces the modules in a failure's bundle. My wrong guess was that this was all: the source showed the fix, and the old code ran. The client's state includes each function's bytecode and each constant, and put them back.
A mended bundle now takes the path that `env_vars` take, where only what the client changed after an import is applied. The script's own functions travel as bytecode, so each gets its new body as it is unpickled. Any other change to the script is refused, as it could have no effect.

## Left out

`follow` in a record, as nothing says which reader was first. `back` from a variable that a `get` filled, as matching by identity would be a guess for small numbers. `describe` of a ref in such a run.
