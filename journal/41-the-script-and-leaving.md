# The debugged script's process, and what leaving does to it

Subject: Front ends and debugged scripts

**Ctrl-C must not kill the script.** A process group of its own would do that, but a background group that reads the
terminal is stopped by `SIGTTIN`, so `input()` would hang. The script stays in the debugger's group and starts with
`SIGINT` ignored, which CPython leaves alone. A pty test covers both halves.

**`quit`.** pdb kills the program. Here nothing typed in the debugger may change a job's result, and a killed client
takes its jobs with it. So `quit` detaches and waits for the script, says so if that takes a while, and Ctrl-C or `kill`
ends it on purpose. An editor's Stop button ends a launched script, as every editor's user expects, and only detaches
from an attached job.

**A debugger that is killed.** On a shared cluster the script should run on, so it gets no parent-death signal. With an
embedded cluster it could only fail, so it gets one.

**Piped commands.** A reader that peeks at three bytes for a byte order mark
would block on a first command of `n` and a line end, from a program that then waits for the answer. The streaming
decoder of `encoding_rs` sniffs as bytes come. Blank lines repeat a step only on a terminal: in a file they are layout.
