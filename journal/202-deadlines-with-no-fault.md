# Deadlines that a pause decided with no fault

Subject: Holds, timeouts and races

Six small programs got another answer under the debugger, with nothing killed. Each is now a test on real processes, and failed before its fix.
The simulation showed only the last two, as its tasks have timeouts of 24 s and wait for both children at once.

| program | why | now |
|---|---|---|
| `get(slow); get(paused)` in a task with a timeout | A paused child stops its parent's timeout. The parent's clock ran on, so there was no jump to charge. | A wait is charged for what the clock ran and the timeout did not. |
| The same task returns without waiting for the paused child | Its timeout was to fire after the resume. | It times out as it ends. |
| `job = submit(slow); breakpoint(); job.result(timeout=)` | A job counted from the first wait for it. | Its owner tells its submitter how long it took. |
| A child times out or crashes after 3 s, during a pause, and then comes `get(timeout=1)` | [A failure had no time](135-a-clock-for-each-result.md#wrong-guesses), in case a `cancel` would have come first. | Only a result that was cancelled has none. |
| A future waits out a pause, then `ref = slow.remote(); breakpoint(); get(ref, timeout=)` | The first lag was a guess, and was left out even of a result launched after it. | Only a guess since the launch is left out. |
| An unmarked task waits in `submit` for a paused argument | It fell behind without getting a clock, and its next wait jumped to the real time. | Any task that is held gets one. |

The first was a wrong guess's gift. I had expected `submit(f, paused, slow)` to need only a jump of the clock, and its test still failed.

## Options

| question | option | verdict |
|---|---|---|
| What to charge while a child is paused | All that the clock ran | A parent that polls the child would time out after the resume. Promise 3 forbids that. |
| | **Waits for results only** | Chosen. A parent that sleeps past its timeout beside a paused child still meets it. |
| How to date a saved job | Watch it from `submit` | The watcher would get its output and its arbiters, which changes `follow`. |
| | Keep its duration in the store | Changes the stored format, for the debugger alone. |
| | **One message to the submitter** | Chosen. It is only a lower bound, so losing it causes no timeout. |
