# A terminal for the script

Subject: Front ends and debugged scripts

## The problem

The prompt and the debugged script read one terminal, which gives a line to whichever reader came first.
After Ctrl-C in a script's `input()`, the next command became the script's answer.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A pipe that is filled only while the script runs, as a model-made study advised | `isatty()` would be false and `getpass` would echo, so the script would differ in other ways. Commands that are typed ahead would be lost in it |
| Job control | The script would have to be in the foreground, and so get Ctrl-C |
| Gate `input()` and `sys.stdin` in Python | It misses subprocesses and native code |
| A second terminal for input and output, as `script(1)` has | The script's output would race with the debugger's own, and end with a killed debugger |
| **A second terminal for input alone, in the kernel's `EXTPROC` mode** | Taken |

In that mode the kernel leaves echo and editing to the other side, and tells it when the modes change. So the real terminal takes on the script's modes while it is lent.
The script is given one line at a time. One that it has not read when the prompt returns is taken back, and is the next command.

A change of modes reaches the real terminal a moment after the script has made it.
