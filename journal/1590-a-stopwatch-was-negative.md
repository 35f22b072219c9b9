# A stopwatch was negative after a pause

Subject: Holds, timeouts and races

**Found** by a model that tested da515c39. `t = -perf_counter(); sleep(0.2); t += perf_counter()` gave -0.8 after a pause of 1 s. A copy, a mean and a child's reading were in the future, and `xmlrpc` refused a reading. 0.5.0 had none of this.

**Cause.** [855](855-a-clock-below-python.md) tags every reading after a pause. Only `+` and `-` kept the tag, and a plain number counted as taken before the pause.

| option | verdict |
|---|---|
| Undo 855 | Not taken. Every deadline by `time.monotonic()` would pass in a pause again, which is commoner |
| Plain readings that leave out the pause | [Tried before](1021-plain-readings.md): stamps of two processes lose their order |
| Look every plain number up in the clock's past | Not built. A deadline from before the pause would count as a stamp from within it, and so pass |
| A mark in a reading's last digits | Not built. It is another clock, and `int()` loses it |
| **Four narrower rules** | Chosen |

1. **No tag unless a pause lies between two readings.** A marked task's first reading hides all that it has lost so far. A task that was given a number like a reading, in its arguments, closure or globals, counts as having read. Word of the resume can come after that first reading, so 0.1 s more may be hidden.
2. **What is worked out from a reading is a reading:** its negative, multiples, sums, roundings and copies.
3. **The worker keeps the clock's past.** `now - stamp` looks a plain stamp up there. A comparison, or `deadline - now`, does so only for the exact value of one of the task's readings.
4. **The subclass is equal to `float` as a key,** so a serialiser in Python finds it in its table.

**What it cost.** A rounded or scaled reading is of the subclass too, so `marshal` refuses it as it does the reading. Rules 1 and 3 also broke some deadlines, [at first](1606-the-new-clock-rules-broke-deadlines.md).

**A wrong turn.** A plain number between a reading and the present looked like a sure stamp. But a pause between `now = monotonic()` and `deadline - now`, as by stepping, puts a deadline there.

**Looping the test** showed a stopwatch that was 2 ms longer than the real time, in 4 of 60 runs on 3.14. The runtime had sent a small correction late. A clock that is running now ignores those under 20 ms.

**Still open,** only in a task that reads on both sides of a pause: `marshal` refuses the later readings, and a plain number from after the pause compares as later (`test_known_task_clocks.py`).

**Tests.** `test_readings.py`. The first two fail without the fix. The third guards what rule 1 could break.
