# What the first end-to-end debugger tests found

Subject: The marker, steps and `follow`

The session, the agent, the tracer and the worker were written apart, against the protocol alone. Of 150 tests on real
processes, written before any could run, 146 passed at the first try. One failure was a wrong expectation: a backtrace
under `marking()` ends at the top-level task, not in the client. The rest, and what later tests found:

**A worker spun for ever after an interrupt (8 runs of 8).** A retried task was "running" and never ran its first line.
I first suspected the session's own rule for discarding stops below a replaced attempt, but the breakpoint's hit count
was 0. A stack dump showed the thread on the function's `def` line, holding the interpreter's lock. The worker had
cleared an unused interrupt with `PyThreadState_SetAsyncExc(id, NULL)`. My reading is that this leaves the interpreter's
"exception pending" flag set, and that on 3.11 a traced function's entry goes round until the flag is clear. Raising a
real exception in empty code, which resets it, gave 0 of 8. Production work would not have hung, so only a test with a
debugger and an abandoned attempt in one worker could see it.

**`into` an earlier child landed in `<module>`.** The child was "running" only in that its cold worker was importing its
module. A pause now waits until the function is loaded.

**`into` an earlier child never landed (9 runs of 104).** It failed once in the suite. Sweeping the delay before the step
from 0 to 22 ms put every failure at 0 or 2 ms. The node took the child's offer back, added the step, and offered it again
in the same seat. The cold worker then read the old offer, and won the seat with it. A trial fix, a new seat for each offer of
an attempt, landed 240 runs of 240 at 0 to 3 ms. It would fail again after 64 offers of one attempt, so the fix that was
kept gives each offer its own value in the seat's word.

**A stop looked usable after `cancel_step` (6 seeds of 6).** A random walk of steps with timeouts of 0 to 2 ms cancelled
steps whose `Move` had reached the node but not the tracer. I had used the node's answer as the barrier. `cancel_step` now
waits for an answer from the tracer itself. The walk is kept as `test_random_walk.py`.

**Found by reading.** When a saved job changes owner, no attempt has failed, so a stop on its own top-level task must be
adopted; the session only spared stops *below* the retried task. And following a task whose parent was lost gave
`TaskFinished`, though nothing had been read or dropped; it is now `MachineLost`, and the stop stays usable.

## First timings

From Python, on an idle four-node cluster on one host; development build, load average about 80 on 32 cores. 40 sessions
of 5 rounds each, so a fifth of the `into`s start a debug worker.

| ms | median | worst |
|---|---|---|
| `Session()` | 8.1 | 14 |
| `break_at` | 0.5 | 1.2 |
| `into` | 2.1 | 48 |
| `follow` | 1.6 | 11 |
| `next`, `locals` | 0.7 | 6 |
| detach | 1.4 | 9 |
