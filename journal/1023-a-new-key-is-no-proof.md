# A new key is no proof of another job

Subject: Adoption and second copies

**Problem.** [872](872-no-closest-launch.md) let a retry's saved job run if its key and its arguments were both new. So a job with a UUID for a key and a time among its arguments started beside the paused one that it repeats.
0.5.0 held it, and promise 3 says that it must not start.

That program and a dispatcher that goes on to its next order [send the same messages](561-what-a-pause-still-decides.md), so one of them loses.

| option | loses |
|---|---|
| It runs (872) | A second copy beside a paused task, which breaks a promise |
| Tell a UUID from an order's name | A guess about what a key means |
| **The closest job waits, whatever its key** | One job of a retried dispatcher that an engineer has caught is late by the pause. Its callers' timeouts are held |

The last is chosen, as in 0.5.0. The bits of a job's id that said whether it had a key are gone with the rule. The test that wanted both of the dispatcher's jobs to run now wants one held, and the old known issue has its test again.
