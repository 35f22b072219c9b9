# One task's `kill 0` stopped its node

Subject: Workers and their processes

**Found by** a model, testing 0.4.0 from outside. A task ran a shell script with `trap 'kill 0' EXIT`. Its node took the signal for an order to leave, and each
retry stopped another: four nodes of five. `os.killpg(os.getpgid(child.pid), SIGKILL)` did the same.

**Cause.** Workers were in their node's process group, [on purpose](121-how-a-task-ends.md), so that one signal could kill or freeze a machine.

**Fix.** Each worker leads a group of its own. The task's signal ends its own worker, as it would end a script.

That left two things that the shared group had done.

*Killing the node's group must still end everything.* Workers die with their fork server, but their subprocesses would have lived on.

| option | verdict |
|---|---|
| Put only subprocesses in another group | `subprocess` and `os.system` use `vfork` and `posix_spawn`, which run no fork handler. A task's own `os.killpg(0, ...)` would still reach the node. |
| Move the fork server out of the group too, so that it lives to clean up | It may be in an import of seconds, or one that never ends. Workers of a dead node would run on meanwhile. |
| A catchable death signal, whose handler kills the group | A task can replace the handler, and a stopped process runs none. |
| A session for each worker | With the kernel's autogroups each would get an equal share of the CPU, whatever its priority. |
| **A pipe that only the fork server can write, with `F_SETOWN` and `F_SETSIG`** | Chosen. As the pipe closes, the kernel itself sends `SIGKILL` to the worker's group. This also ends subprocesses when only the fork server is killed, which 0.4.0 did not. |

`down` now waits for the node's session, not its group, and kills what is left there.

*Freezing.* `SIGSTOP` to the node's group no longer stops its workers. A process in the group whose parent passes stops on would restore that, but
only tests freeze machines, so they and the benchmark signal the whole tree instead. They did not get weaker: a test checks that the node, the fork server, a worker and its
subprocess all stop.

**Also mended.** A node that a shell script started made its own group, so the terminal's Ctrl-C never reached it. It now stays where it is if that is the terminal's foreground.

**Cost.** A worker's start makes five more system calls, and it keeps one more descriptor.

**Tests.** `tests/runtime/test_task_signals.py`. Five of its seven cases fail on 0.4.0, and the other two guard what 0.4.0 did.

**It caused two bugs,** which a model found in testing the change. Each now has a test in that file.

- A worker's group was a background one of the node's terminal, so a tool that set the terminal's modes stopped the task for good. Fork servers now give up the terminal.
- A node that a script had put in the background with `nohup ... &` stayed in the foreground group, and Ctrl-C stopped it. It now stays only if its input is the terminal.
  Asking whether `SIGINT` was ignored failed, as the command's start resets that.
