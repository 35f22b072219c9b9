# A release stopped short of the pause, and a shared actor hung

Subject: Holds, timeouts and races

**Found by** a model tester, in two scripts.

**How it showed.** A production actor waited in `job.result()` for a caught saved job, and all its callers hung with their timeouts
stopped. So did every request of a service that had passed one caught task's ref to a shared actor.

**Cause.** A release goes back along the path of a hold, and knew fewer kinds of wait than holds do. At a job's owner it looked for
an object that only watchers have. It did not follow a `submit`'s arguments, a job's returned refs or a resource. And nothing
began one for calls that had yet to leave their client.

**Fix.** It follows those four. A client's unmarked call that stands behind an earlier call's paused argument begins one. A task's
calls do not: only that task waits, and it is the paused one's caller.

**Tests.** `tests/debugger/test_released_pauses.py`.
