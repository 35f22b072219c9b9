# A breakpoint goes by its statement

Subject: Front ends and debugged scripts

## The problem

A model-made study attached an editor to production from a checkout. With the package in `src/`, a breakpoint was shown as verified and never stopped.
With one more comment at the top of the file, it stopped on the next statement. A breakpoint was a path and a number, and both meant the engineer's file, which no task ran.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Match by the module's packages alone | It mends `src/`. But editors send every breakpoint of the workspace, so one in another service's `tasks.py` would stop this one's |
| Refuse whenever the two files differ | Right, but a checkout nearly always differs from production somewhere |
| The session fetches the text and moves the line | Tasks run past the place during the round trip, and two versions can run at once |
| Send the file, and diff it in the tracer | Each edit of any breakpoint sends every file to every node. A diff also pairs a `return None` with any other |
| **Send an anchor: hashes of the line's text, its function's name and that function's body** | Taken. Its size does not grow with the file |

## The rule

A line is the same statement if it is the only one with that text in that function on both sides, or if the function is unchanged. Otherwise the breakpoint does not stop there, and says why.
Functions are found by indentation, as the session has no parser. A string with text at the left margin confuses that in the same way on both sides.

A path that shares only the module's name counts if the text is the same, or if the checkout's packages match too and the anchor is found. The anchor lists the checkout's other files of that name,
and a task that runs exactly one of those is left alone. Two namesakes that both differ from production, and share the function and the statement, are not told apart.

After an attach nothing on the laptop says what the job runs. So an editor's breakpoint is pending until a debugged task has entered its code.

`break FILE:LINE` counts in the file here, if that names exactly one. A bare line number counts in the listing, which is the cluster's text.

## Launches

`envFile` was dropped in silence, as was every unknown field. The console now lists whatever nothing has read, so the next such field cannot be silent.
A `module` and a `python` only had to be passed on. Files are compared as Python reads them, in their declared encoding and with any line ends.
