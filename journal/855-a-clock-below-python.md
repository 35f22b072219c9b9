# A clock below Python

Subject: Holds, timeouts and races

**Problem.** 0.5.0 put timeouts off by patching `threading`, `queue`, `concurrent.futures` and `asyncio`. Anything else gave up during a child's pause. Of the 15 waits in `test_a_parents_wait_ends_as_it_would_with_no_pause`, 0.5.0 gets all 15 wrong, and all 6 in an unmarked task. Now none is wrong, on 3.11 and 3.14.

**Rule.** A timeout that may have waited on a pause is put off by all of that pause.

| question | option | verdict |
|---|---|---|
| Where waits are caught | More patches in Python | They cannot reach `Lock` or `SimpleQueue`, or a wait that has begun |
| | **The interpreter's imports of `sem_*wait` and `epoll_wait`** | Chosen. They are redirected at a worker's first marked task or first word of a clock, and stay so |
| | `poll` and `select` too | Written, and removed before it ran. A request on another thread would lose a timeout that fires rightly today |
| What `time.monotonic` gives | The real time less the lag | Not built. A deadline that goes to a child, or a time that a heartbeat notes, would be off by the pause |
| | **The real time, in a subclass whose differences leave out the lag** | Chosen. Serialisers that take only exact types refuse it |
| A wait that began earlier | Signal every thread | An earlier trial cut a native `usleep` short that way |
| | **Signal only threads in a timed futex wait that the interpreter called** | Chosen. The test has a `usleep` beside each wait |
| Polls and heartbeats | Stop every sleep near a pause | Not built. It stops a supervising loop, and a heartbeat on a thread that is no daemon, which go on in 0.5.0 |
| | **Read the shape of the loop from its bytecode** | Chosen. It is a guess, and a debugger cannot raise in its place |

**What the guess costs.** `while not is_up(): sleep(1)` and `while has_work(): sleep(1)` have one shape. Beside a paused child, both now take no time. So the second can win a race that it rightly lost in 0.5.0: `test_a_loop_that_looks_like_a_poll_counts_in_a_race`. Loops on a counter, the time or a local list are told apart, and still count.

## Cost

Single runs of a development build on 3.11, on a busy machine. Each figure is the best of 5 times 2,000 calls, in ns.

| task | `monotonic()` | with a subtraction | the same two on 0.5.0 |
|---|---|---|---|
| Production, where nothing is redirected | 78 | 140 | 72, 110 |
| Marked | 129 | 169 | 47, 76 |
| After a pause, with a breakpoint set | 818 | 5,478 | 303, 741 |

## What failed on the way

- Python 3.11 compiles a `while`'s test twice, and the first copy is outside the loop. A heartbeat that was in its first wait stopped. Matching by source position mended that and broke 3.14, whose `return` has the same position.
- Setting the clock back at a poll's `get` gave nothing back, as the task was launched before that and carried the old time. It is set back at the launch.
- An unmarked task that only polls was never told of its clock, as its node does not know that it has started.
- A `Timer` that starts the next one stopped, where it had gone on in 0.5.0.
- Each change of pace looked at every task and thread of its worker. A test with 4,096 tasks in one process timed out.
- Readings cost 23 µs after a resume, as nothing ended the search for loops.
- Showing all lag in `monotonic` stretched a timed loop under a slow condition until its task timed out. Readings now stay plain until a pause, or a wait that has lost time.
- Putting off the timeouts of the thread that drives a session hung `test_a_caller_that_was_not_held_is_not_held_by_the_retry`. That was undone.
