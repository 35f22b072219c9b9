# Fine rules of the front ends, records and copies

Subject: Front ends and debugged scripts

These rules hold in 0.7.0. They left the manual for the reason that [3090](3090-the-debuggers-fine-rules.md) gives, and are in their old words.

## The terminal

- The script is a stop like any other: `into` works from it, and `follow` lands in it. Breakpoints stop any of its threads, such as a web server's.
- An exception that ends the script stops in its failed frame, for a post-mortem. If it came from a task, its remote traceback is shown: `raise` or `catch FUNCTION raises` stops in the task itself. At any failure, the innermost frame outside a library is selected.
- `next`, `until`, `finish`, `into` and `follow EXPR` start from the selected frame. If that is of a launching task, the paused task moves from its innermost one, and a name after `into` or `follow` is refused.
- An open bracket or a block goes on to the next line. An empty line ends it.
- The script can read the terminal as its input, but cannot open `/dev/tty`. It gets what you type while the debugger waits for it, and never what you type at the prompt. To answer an `input()` after Ctrl-C, `continue` first.
- Notices appear at once, above the line that you are typing: a lost machine, a retry, a logpoint, another stop.
- Other stops wait their turn. `continue` goes to the next of them, `paused` lists them and `switch` picks one.
- The names are pdb's, and most of gdb's. `u` and `d` are `up` and `down`, as in pdb. `r` is no command, as it means "return" in one and "run" in the other.
- Python may take up to 500 lines. A blank line or an unindented command ends it. Other blank lines and `#` comments are ignored.
- A command is at most 64 KiB. A path with spaces needs no quotes if it ends in `.py`. Begin it with `./` if it could be read as a function and a condition.
- A job whose top-level task has ended is shown by its oldest other task. `--label`, `--user`, `--function` and `--state` narrow `jobs`.
- Control codes in values, source, file names and errors are spelled out, as in `\x1b`. What the script itself prints is passed through.
- Each piped command is echoed, and the next one runs once a step has landed or failed.

## Editors

- Step Into Target: Chooses among the statement's launches and its local calls. It also enters a launch that is hidden in a helper.
- Step Into, on a line that launches several: The launches are held. Step Into Target lists them with their arguments; Step Into takes the first.
- Call stack: Goes up through the launching tasks, with a label at each hop. Their scope says whether it is live or as at the launch.
- Debug console: Runs Python, shows what it prints, and keeps the names that it sets. It completes variables, globals, the attributes of a dotted name, and the commands.
- A step's landing takes the focus, in whichever task it is. A breakpoint that another task hits meanwhile does not.
- A step that fails says why in the console, and if its task has not moved, puts you back there.
- `:jobs` and `:failures` take `--label KEY=VALUE`. The console also shows each snapshot as it is kept, and a task that has labels has a scope with them.
- After `terminateDebuggee: false` the adapter lasts as long as the script, and only `SIGKILL` ends it sooner.
- After an attach, the files in `cwd` match by their modules' names, wherever the job was submitted from. Encodings and line ends do not count.
- A model-made trial of 0.6.0 ran the extension in code-server 4.114, which is VS Code 1.114. The steps, Restart and a live catch worked.
- A bad message that is within the limits gets an error response.

## Records

- `hopstep.job(ref).id` is the id to put in your log. It works for a ref from a `.remote()` in the same process, and for one that a recorded task has returned.
- With `--json`, an ended task's row has `result` or `error`, and `started` and `ended` in seconds since 1970 by its node's clock. `queued_seconds` is its time on that node before it started. A task that was retried has one row, for its last attempt. What earlier attempts launched comes after the tree, with no parent.
- A task's launches are counted only once it has ended. So below a running task, a child that was not recorded, or whose record has expired, is left out with no word.
- What a `get` returned must be that very object, read while the task was debugged. A list, a dict or an array that has changed since may be refused, so name its ref.
- If several reads match, `AmbiguousTarget` has them as `.candidates`, and `back` takes the task id of one. It is raised for one read too if Python shares the object, as it does a small integer, `None` or an enum's member, since the task may have got that in another way.
- Breakpoints, expressions and the other steps work as usual, except that `follow` does not. A stop has the original's task id, node and attempt.
- Each run has a process of its own, on the task's own node, in the session's slots. `hopstep jobs` lists it as a job of yours.
- **Clocks and random numbers are as they were:** `time`, `datetime`, `random`, `os.urandom`, `uuid4`, `secrets`, and numpy's global generator and those that the task makes. `time.sleep` returns at once, unless the task has threads.
- **It never sends.** Before a connection or a command it stops with the reason `effect`, in an import too. A step from there makes the call raise `PermissionError`, and a resume ends the run.
- Each task that you open is also run unseen, and its launches, `put`s and result are compared with the record. `stop.differs` waits for that, and is `None` or the first difference in words.
- The terminal and editors show the same as a `differs` event. Equal outputs do not prove that every variable was equal. Each child has its own record, so a difference does not spread.
- `hopstep.job(id).keep(path)`, or `keep FILE` in the debugger, writes an ended job's records and code to one file, with mode 0600. It warns if some of its tasks have no whole record. The file has a format number and a checksum, and a damaged one raises `ValueError`.
- Against a node's limit, a value of 256 KiB or more counts once, however many tasks read it. A reading of a clock takes 19 bytes.
- `jobs --finished` leaves copies out. A node that is silent for 3 s counts as lost.

## Copies

- A copy runs on the cluster in your session's slots, so breakpoints, `into` and `follow` work, and it stops where it raises.
- All that it launches is confined as it is, on every machine and in every attempt. It has no timeout, and ends with your session, along with its actors and threads.
- It runs on a node that has the GPUs and resources that its call asks for, but holds none of them.
- A copy stops before it connects or sends to an address, which may be a name server's, or listens on a fixed port.
- An import that connects stops too, before the task's first statement. `allow` then goes on to that statement.
- `DIR`'s modules take the place of the task's, as with a replay's `--code`. The new copy has a layer of its own, and nothing is allowed in it yet.
- An object is shown by its type. The event then names the first five fields that differ, with the values of those that are numbers, if both results are under 64 KiB.
- A job that it is allowed to submit is your user's, with your keys.
- Another machine does not see the copy's writes, even on a shared disk.
