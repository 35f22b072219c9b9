# The last check from outside

Subject: Checks from outside, and users' trials

This check is model-made, by a model that wrote none of the product. It follows [entry 161](161-the-last-check.md), which was not clean.

## The last runs

Debug builds on Python 3.11. Each seed ran once, with 17 episodes, 14 engineers and six nodes in network namespaces, on a shared 32-core host.
The first four ran two at a time. Two changes to the product came after them, so a fifth followed.

| seed | commit | options | load, up to | debugged jobs | pauses | reads | jobs that broke a rule |
|---|---|---|---|---|---|---|---|
| 201 | 799f750 | `--leader --crashes` | 72 | 261 | 364 | 26,468 | 0 |
| 202 | 799f750 | `--neighbours 2` | 99 | 161 | 199 | 14,974 | 0 |
| 203 | 799f750 | `--drains --flaky` | 72 | 410 | 546 | 36,320 | 0 |
| 204 | 799f750 | `--resets --saturate` | 99 | 251 | 322 | 22,605 | 1 |
| 205 | 751b502 | `--neighbours 2` | 40 | 196 | 250 | 19,079 | 0 |

In 1,279 debugged jobs, 1,681 pauses and 119,446 reads, no answer was wrong, changed or lost, no landing was wrong, no paused task was copied, and nothing hung.

**Seed 204 exits with 1.** A saved job's `cancel()` took 6.3 s, where `commands_answer_in_time` allows 5. All six nodes were frozen, and it returned 0.2 s after the thaw.
Promise 2 bounds steps, and this call has to write to the store, so by the promises' words nothing broke. The rule was left as it is.

## Earlier runs

| seed | options | debugged jobs | what broke |
|---|---|---|---|
| 101 | `--leader --crashes` | 191 | Void: a relative `--dir` broke the check's own tasks. It did show the last case below |
| 102 | `--neighbours 2` | 138 | Nothing |
| 103 | `--drains --flaky` | 382 | Nothing |
| 104 | `--resets --saturate` | 222 | Nothing |
| 105 | `--leader --crashes` | 222 | A catch never stopped |
| 106 | `--neighbours 2` | 185 | Nothing |
| 107 | `--leader --crashes` | 247 | Two timeouts fired in a pause |

Seeds 105 to 107 ran on af8ca78, and the others on earlier commits.

- **A catch was spent on a task that then ran on**, as a possible leftover, and the retry's match passed with no word. It was
  [mended](264-three-gaps-in-faults.md) in 056c641. A seed does not fix the timing, so the later runs may not have met the case again.
- **Timeouts fired while an undebugged submitter was retried.** It had been waiting for a second saved job, which a pause held back. Its worker was killed, and its
  callers' 1.5 s ran out in the 0.4 s before its retry started. They had waited 1.6 s with the pause taken out, so they would have timed out undebugged too. **It is not mended**, and can fail a run again.
- **A catch stopped in a job that nobody waited for.** The retry's second job had finished while the first one's debug worker started. The session was not told that, and
  the rule counts the timeouts of the second job's callers. No promise broke. It is not mended either.

## What the check gained

- Debugged jobs pass large arrays, which the child and the engineer write to. Production passes large arrays and dicts to several readers that write to them.
- A rule says that marked tasks, and those above a pause, get no backup. A new client keeps unpinned tasks in flight.
- The report estimates the backups: about 52 in the last five runs. It counts none within 5 s of a kill, so `--crashes` always shows none. That is still few.
- `long_pause.py` held a marked, a saved and a caught job for 12 minutes, while one ancestor's machine was killed and another's frozen. Each task ran once, and no
  20 s timeout fired. That was on a build from before af8ca78.

## Not checked

The figures of promises 1, 6 and 8: costs, fair shares, memory and the time of a step. Also release builds, Python 3.14, the build without the debugger, the terminal and editors,
roles, steady loss or delay on every link, real power cuts, and a pause of an hour. The fault run's older excuses stand, such as 8 s for a step beside a flaky machine, where promise 2 says 5.

## After the last fix

Two more runs were made at b24905e, by an author of the product. Seed 301, with `--leader --crashes`, broke no rule in 330 pauses. Seed 302, with `--drains --flaky`, was stopped
by a limit of 240 s on the command while its jobs were still under way. The judge flags the calls that this cut short, so it gives no verdict. It was not repeated.
