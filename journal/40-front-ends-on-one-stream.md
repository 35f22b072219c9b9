# Both front ends run on one stream of events

Subject: Front ends and debugged scripts

**The problem.** A terminal must show a lost machine while the user is typing, and give the prompt back during a
step that may wait for minutes. An editor sends `threads` and `setBreakpoints` while a step waits, and expects
answers. The session offers two styles: blocking calls, and a stream of updates.

**Options.**

| option | what is wrong with it |
|---|---|
| Block in `step`, and print notices from a second thread | A logpoint and the landing after it race, so transcripts are not repeatable. Not built. |
| The update stream alone | A step that is refused before it is armed (a spent stop, a text that is too long) never appears in it. |
| Landings from the stream, failures from the call | Chosen. One short-lived thread for each step waits for its outcome. |

The script's output and exit, and the end of a watched job, join the same channel, and one thread takes it in order.
Reading the engine showed one more gap: `pause` of a task that is already paused answers its call but sends no update.
So the terminal also accepts that landing from the call.

The session's own lists run ahead of the stream. Two races came from reading them, both found by reading the code
before anything ran. `continue` could pick a stop whose update was still on its way, and then announce it a second time.
And a catch leaves the session's list before its stop comes, so `continue` could conclude that there was nothing to wait for.
The terminal now goes by what it has been told.

**Libraries.** rustyline 19 has what the prompt needs: it prints above a line that is being edited. Its source shows that
the printer holds one message and blocks on the second if the user presses Enter just then, so it gets a thread of
its own. reedline was not tried. Python's tokens come from a small `logos` lexer. It serves colour, `ll`, `args`, `pp`
and the editor's search for launches, where a highlighting library would have served only the first. DAP's messages
are `serde` structs of the dozen argument shapes that we read, since the DAP crates on offer are all early versions.

**Control codes.** Styles travel beside the text, and the one function that writes to the terminal escapes every piece.
So a new message cannot forget to.
