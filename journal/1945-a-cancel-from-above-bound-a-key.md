# A cancel from above bound a key to its error

Subject: Refs and large values

**Found by** a model that tested 7fa9dcc3 from outside. A child waited in `submit(total, [ref], key=...)`, and its parent was cancelled. Every later `submit` of the key got `TaskCancelledError`. A deadline above did that to 65 keys of 180.

**Cause.** The ref's error reached the child's node before the child's own cancel did.

| option | verdict |
|---|---|
| Refuse any cancelled or late ref in the arguments | A job may be meant to look at which of its refs were in time. Not built |
| Cancel running children first | That orders one hop, and the submitter can be further down. Not built |
| Wait a second | It only narrows the race. Not built |
| **Send an echo up through the ancestors and back** | Built, in `saved/echoes.rs`. Channels keep their order, so it comes behind the cancel |

**Cost.** A round trip for each ancestor, for a task's `submit` with such a ref.

**Left.** The echo turns round at an ancestor that has ended, so a cancel that comes along a trail can still lose the race.

**Tests.** `test_an_ancestors_cancel_binds_no_key_to_a_cancelled_ref`, and `test_a_task_can_submit_a_ref_that_it_has_cancelled` for the other side. The finder's script for deadlines now spoils none of 60 keys.
