# Eight fixes that each broke another program

Subject: Holds, timeouts and races

Models found these bugs on 0.4.0. [An earlier entry](561-what-a-pause-still-decides.md) argued that some have no safe fix, and built none. Here each was built as a prototype, and run on real processes
against the bug's test and against a second, ordinary program. **None was kept.**

| bug | prototype | the bug's test | the second program |
|---|---|---|---|
| A `Session`'s client sees a pause in `as_completed` and `wait_for` | The client has a clock, as a debugged script does | `as_completed` passed. `wait_for` still failed | An event loop that slept 1 s between a stop and its resume stood still until another thread resumed the task. `test_the_thread_that_drives_a_session_does_not_wait_out_its_own_pause` hung |
| A freed slot decides a race | A paused task keeps its slot | Passed | On a node with one slot, the second task never came to its breakpoint |
| A retry's unrelated job waits | A job with another argument is no twin | Passed | A retry booked a new UUID, which was also its key. That second booking ran beside the paused one |
| Another's saved job meets a deadline | Date it by the age of its stored result | Passed | A task took the newest id from a feed after its pause. That job had ended already, and `result(timeout=1)` timed out |
| Work after a future's callback wins a race | Count own code that comes to block while the future is still held | Passed | A task polled its callback's flag for up to 4 s, and then read the future. Its caller's `get(timeout=3)` timed out |
| A timeout on a pool's unrelated job stops | It stops only while that job's own thread is in `get` | Passed | Two jobs shared a cache behind a lock. The one that waited for the lock timed out |
| A `Timer` fires in a pause | All of a task's threads go by its clock | Still failed, as it has other forms | A heartbeat stopped for the whole pause |
| `SimpleQueue.get` times out in a pause | Replace the class with a subclass | Not run. Its form passed in a program of its own | After `from queue import SimpleQueue` it still timed out, and `isinstance(box, queue.SimpleQueue)` became false |

The first seven second programs pass without their prototypes. In the last, `isinstance` does.

## Which can have no fix

- **The client.** The thread that waits may be the one that is to resume the task. Nothing says so until it does.
- **The twin job, work after a callback, the pool's job and the `Timer`.** The two programs send the runtime the same messages at the same times, and need opposite answers.
  For the first three it takes the side that delays or lets slow work end, as the other books twice or fails a sound job.
- **`SimpleQueue` and `Lock`.** Their methods are compiled, and their classes cannot be changed. **A poll** with `timeout=0` is promised never to block.
- **A client that times out when the job's owner is lost.** The test's program was run with no debugger, and timed out there too, as the result goes through the frozen owner. A fix would make the pause change the answer.

## Which could still be mended

- **Another's saved job** needs its start and its lag beside its end. Stored format 3 has neither.
- **The slot** needs results that have a value and no time yet, as the earlier entry says.
- **A client's futures,** on a thread that drives no session, could be put in order inside `as_completed` alone. That was not built. It would change the futures of production's clients.
- **Work after one `done()`,** with no callback, could be counted if each poll were timed. That was not built.
