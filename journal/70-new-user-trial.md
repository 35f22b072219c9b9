# A new user's trial

Subject: Checks from outside, and users' trials

A model played the new user, so this is a model-made trial, not one with people. It read the README and `docs/` and no
source until the trial was over.

## What was done

hopstep was installed outside the checkout twice: from a git URL on Python 3.11 (2 min 34 s, on a busy machine), and
from a wheel on 3.14. The program was a script and a four-file package that uses numpy, on four local nodes, with three
planted bugs. Each was found in a real terminal or by piped commands, from Python, and through a small DAP client,
but for the third, which was not tried at the prompt.

| bug | how it was found |
|---|---|
| One leg of 50 overflows an `int16` | `break legs.py:21 if base < 0` stopped in leg 37 alone, and `weights * 50` showed -30536 |
| A `KeyError` three machines down | `raise` stopped in the failed frame, and `up` crossed two machines to the order that held `'North'` |
| Two orders share a key, so one's price is billed to the other | `into` Bob's route, then `follow`, landed in Ada's invoice. Following Ada's own route said that it was dropped unread |

Then came the rest of the manual: conditions, hit counts, logpoints, `pause`, `catch`, 1,200 hits of one breakpoint, threads,
`async`, hostile values, a file with CRLF, a BOM and accents, roles, revocation, release and metrics; Ray's spellings;
`python -m`, `-c`, standard input, a REPL and pytest; and about thirty typing mistakes. Of 16 edited forms of
`cluster.json`, 12 were read and 4 that are not JSON were refused with a line and column.

## What got in the way, worst first

| what happened | why | now |
|---|---|---|
| `into` on `await asyncio.gather(a.remote(), b.remote())` waited for ever, with both children held | To pause, the search looked for the user's frame on the thread's stack. An awaiting coroutine is on no stack | It falls back to the frame that the step began in |
| No attach was logged | Nobody had written it | The session's gateway logs attaches, catches and releases |
| `into` offered fifty rows of `price_leg(<Leg object>)` | Short displays may run no user code, so they gave up on any object | They show stored fields, and numpy's scalars |
| `break price_lge`, `break legs.py:999`, `if km = 3` and `catch f if ordr[...]` were accepted in silence | Only a missing file was looked for | Each gives a notice. The catch's comes with the first task that it tests |
| `credentials revoke adda` said "Revoked", and Ada kept her access | Nothing listed what had been issued | `issue` keeps a list, and `revoke` warns |
| `tasks` showed a paused task as "sent", on the wrong machine | Its parent had ended. Of two owners' rows, the listing kept the first and never asked the third machine | It follows the chain |
| `sessions` showed no job for a session that had one | A session hears of a marked job only when it stops | The listing asks the jobs' owners too |
| `follow` into `ref.future().result()` landed a line late, or failed if that was the task's last line | Another thread does the read, and the task was stopped at its next line | The task is paused where it stands, before the value is handed over |
| The editor's Step Into passed over a launch through an alias | It looked for `.remote(` in the text | Its plain step turns into `into` at the first launch |
| No `hopstep debug -m`, so no debugging of a package or under pytest; no `get_runtime_context()` | | Both exist |
| `paused` showed a pool thread's arguments under the task's name | | It names the thread's function |

## Choices

- **Doubtful breakpoints are set, not refused.** pdb refuses them. But after an attach the cluster's code is not the
  laptop's, so a refusal could be wrong, and a notice cannot do harm. Looking costs 0.3 ms when the function is found, and
  15 ms to read every imported file, numpy's too, when it is not. The first version also warned of every function typed
  into standard input, which the second round of the trial showed. Now a program with no file gets no such notice.
- **The session reports its own attaches.** The owner of a plain job, which grants the attach, is a client and has no
  log. The gateway adds the user from the credential. A changed debugger could keep quiet, which fits the trust model:
  whoever has a credential can already run any code on the nodes.
- **A misspelt catch is found by its names.** The first guess was to report a `NameError`. None is ever raised: the
  in-place evaluator treats an unknown name as "needs user code", the same as an argument that is not plain data.
- **A future still reads on its own thread.** Reading in `result()` would land exactly, but
  `concurrent.futures.wait(FIRST_EXCEPTION)` needs the outcome first. The price is that the stopped line finishes before the
  thread parks. The first test assumed that it would not, and failed.

## Left as it is

- A breakpoint on a blank line says that it has moved only once its function first runs.
- A numpy array shows its repr, and does not expand in the editor. Slices work in expressions.
- `into` does not see launches that the line hands to another thread. In a task it [now does](19-back-pressure-in-tasks.md#into-beyond-remote).
- Ids cannot be shortened, though Tab completes them. There is no `until` or `restart`.
- If the script ends while the prompt is showing, the debugger stays until `continue` or `quit`.
- Ray's `available_resources()` is missing, and `max_calls` and a task's `runtime_env` are refused.

The manual's examples now reach the tests through one helper, `tests/support/manual.py`. Not run there: installing, the
benchmarks' commands, packaging the extension (`editors/check` does that), and `hopstep node` on real addresses.
