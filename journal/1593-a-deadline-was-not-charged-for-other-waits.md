# A deadline was not charged for other waits

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). A task with `deadline=1.5` waited for a paused task and for one of 4 s, and succeeded.

**Cause.** A hold gave the deadline back all of its length. A timeout is charged afterwards for the waits that ended meanwhile, and a deadline was not.

**Rule.** Whatever is spent from an attempt's timeout, or given back to it, goes for its deadline too. The executor then judges the result, as it does an undebugged one, and allows 0.1 s.

| option | verdict |
|---|---|
| The owner judges by the result's own time | Not built. That charges a parent's own code beside a paused child, which may be a poll |
| The executor judges every debugged attempt | Not built. It does not know that a pause above has stopped an inherited deadline |
| **It judges those with a `deadline` of their own** | Chosen. An ancestor is charged through its waits |

A slow argument is never seen by an executor. So the owner cuts the time back to when the last argument would have come, just before it sends the task, and a late one never starts.

**Test.** `test_a_deadline_is_charged_for_a_slow_task_beside_a_paused_one`.
