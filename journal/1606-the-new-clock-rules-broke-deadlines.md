# The new clock rules broke deadlines

Subject: Holds, timeouts and races

**Found** by a model that tried [1590](1590-a-stopwatch-was-negative.md) and [1591](1591-a-heartbeat-stopped-in-a-pause.md). Nine programs had outlasted a pause before them, and no longer did.

| what broke | cause | fix |
|---|---|---|
| A deadline that came by `get`, as text, or rounded | The task counted as holding no earlier reading. A search of its arguments cannot find them all | A first reading that is compared or subtracted before the next one must meet a number from elsewhere, so it is tagged |
| `time.monotonic() - deadline < 0` | The deadline was taken for a stamp | A number that is whole milliseconds away from one of the task's plain readings is a deadline. The first and last 32 are kept |
| A polling thread found the task's deadline passed after the resume | It stays ahead of the task by the pause | Two threads' readings are compared by the task's clock, except on a daemon or in a loop that cannot give up |
| A timeout on a queue or a future, in a `for` that can end early, on another thread | It was taken for a heartbeat | In a `for`, only the program's own `Event.wait` or sleep is one |
| `wait_for` in another thread's event loop | That loop went by the real time | It goes by the task's clock while it has a timeout pending |

**Not mended.** `marshal` refuses a rounded reading in a task that has read on both sides of a pause. To give plain roundings again would have such stopwatches count the pause, in silence.

**Tests.** `test_a_deadline_from_before_a_pause_leaves_it_out`, and three more waits in `test_a_threads_timeout_on_what_the_task_will_do_outlasts_a_pause`.
