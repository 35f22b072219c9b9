# An expression had another thread's context

Subject: Looking at values

**Found** by a model that tested da515c39. A stop showed 10.34 where the task rounded to 10.35. A live frame showed a context variable's default, and empty thread-locals.

**Cause.** Simple expressions run on the thread that takes the message. Others run in a fork, which a thread of the tracer's makes unless the frame's own is parked.

| option | verdict |
|---|---|
| Run everything on the frame's own thread | A live frame's thread is blocked or running |
| Refuse in a live frame | Any `Decimal` sum could depend on the context, so most prices could not be shown |
| Become that thread in the fork, by `PyThreadState_Swap` | Not built. From 3.12 it passes Python's lock, whose waiters are gone in a fork |
| **Read the thread's state** | Built |

**Fix.** An expression runs in a copy of the context of its thread, or of its awaiting asyncio task. A fork also takes over that thread's locals before Python drops them.
No call gives either for another thread, and the fields move between releases. So each is found once, by looking for a known value in our own thread's state. If it is not found, the expression gives an error.

**Left.** In a live frame, `threading.current_thread()` and `get_ident()` are still those of the tracer's thread.

**Test.** `test_true_values.py`.
