# One Step Into button, two meanings

Subject: Front ends and debugged scripts

**The problem.** DAP has one `stepIn`. It should enter the remote child on a launching line, and a local call elsewhere.
The engine's `into` runs the whole line, and cannot be taken back when the line launches nothing.

| option | verdict |
|---|---|
| Always `into`, and fall back to `step` | The local call is over by the time we know. |
| Always `step`, and turn into `into` at the first launch | `f.remote(g(x))` would enter `g`, and it needs a new motion in the tracer. |
| Read the statement's tokens for `.remote(` | Chosen. It is also the only way to answer `stepInTargets` before the line runs. |

It misses a launch through an alias (`go = f.remote`). `stepInTargets` therefore always offers "a task that this line
launches", and `:into` in the console does the same for editors that have no such menu. The second option was
later added for lines with no `.remote(` ([70](70-new-user-trial.md)).

`hopstep.submit(` counted as a launch at first. But `into` did not land in a saved job when this was written: the script
ran on and the step failed. So Step Into is an ordinary step there.

A comprehension has one launch site and many launches. Its first Step Into ends ambiguous, with the launches held, and
from then on `stepInTargets` lists them with their arguments.

**Pausing the script.** An editor pauses by thread, and a script's id is known only from a stop. So the script always
stops on entry, and the adapter resumes it unseen. That stop would swallow a breakpoint on the first statement, so it
is shown if there is one. A condition or logpoint on that one line is not evaluated.

**Order.** Editors differ on whether breakpoints come before `launch`. The adapter keeps its own numbered table and
hands it to the session when there is one.
