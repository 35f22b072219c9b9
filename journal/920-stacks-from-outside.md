# Stacks from outside

Subject: Operating and security

## The problem

A segfault gave "killed by SIGSEGV", and a timeout "ran out of its 60 s". Neither named a line. For a task in a regular expression that holds the GIL, `pause` waited
for ever, so the debugger could not say where it was either. Two model-written scripts showed the crash and the stuck call.

## Options for a task that is still running

Only the last was built. The verdicts on the others are from reading and reasoning.

| option | verdict |
|---|---|
| The control thread calls `sys._current_frames()` | It needs the GIL, which is the case that matters. |
| `faulthandler.register`, and a signal to the task's thread | A handled signal ends a native `sleep`, `poll` or `pause` early, and a task can replace the handler. |
| The same, on the control thread | It follows pointers that the task is changing, so a look can crash the task. After a `pause` or an interrupt that thread is itself waiting for the GIL. |
| The same, in a fork | It copies page tables, and is dearest just when memory is short. |
| **The node reads the worker's memory, with py-spy as a library** | Chosen. A bad pointer is an error from `process_vm_readv`. It works on a stopped process. |

The choice also keeps timeouts simple. The node has the stack in the turn in which the timer fires, so no attempt is both timed out and still able to finish.

It has two costs. The lock file grew by about 650 lines, many of them for other systems, and a new Python needs a new py-spy. And a host that forbids a process to read its
descendants gets no stacks. No such host was at hand. A task that makes itself undumpable stood in for one, and its timeout came as before, with no stack.

## Crashes

A dead process cannot be read, so `faulthandler` writes to the end of the memory file that holds the worker's rings. Its size is sealed, so the report is bounded and a write never blocks.
The handlers are installed in the fork server, before any library, so that one which uses `SIGSEGV` itself sees it first. A process that a task forks shares the descriptor. So only the last report
counts, and only if the worker died of such a signal.

The stack goes into the failure's text. That text is already sent, shown and stored, so no stored format changed.

## Which thread

A shared worker has a thread for each waiting task. Each such thread has a seat in the shared memory, where it writes its ticket and the time: three stores a task, and no message.
The node reads the seats before and after the frames, and drops a stack whose attempt has changed.

## Figures

A development build, one node of four slots, on four cores of a busy machine. Each task had a timeout of 0.3 s.

| | Python 3.11 | 3.14, with no capabilities, and five test processes on the same cores |
|---|---|---|
| The node's wait for the first stack; the median | 14 ms; 0.75 ms | 249 ms; 1.7 ms |
| Timeouts that name the task's function: 200 sleepers at once | 200 | 40 |
| The same for 30 each of recursion, coroutines, `exec` and short threads | 120 | 117 |
| Stacks that reach the task's function, in 60 looks at those four and their parent | 300 of 300 | 300 of 300 |
| `hopstep stack` on 2,002 tasks, start to exit | 0.29 s | 2.0 s |

The node waits at most 250 ms for a stack, and then only a twentieth of its time. In the second column the first read, which parses Python's symbols, used that up at once. The guess had
been that it would always be quick enough. The symbols are now parsed when a worker first loads a task that has a timeout. The table is from before that change,
which took the first wait on 3.11 from 14 ms to 1.2 ms.

## What is left

A coroutine that awaits is on no thread's stack, so an `async def` task shows only its event loop. Reading it needs either the worker's help or the layout of coroutines, which py-spy does not offer.
A task that calls `faulthandler.enable()` moves its crash report to the log.
