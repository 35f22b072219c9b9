# Plain readings, and other threads in real time

Subject: Holds, timeouts and races

**This design lost,** and [855](855-a-clock-below-python.md) stands. [The last section](#why-it-was-taken-out) says why, and [the patch](1021-plain-readings.patch) has it.

**Problem.** [855](855-a-clock-below-python.md) gave `time.monotonic` a subclass of `float`, and told heartbeats from timeouts by their bytecode. Each had made bugs that 0.5.0 did not have.
A copied reading was off by the pause, `marshal` refused one, and three shapes of heartbeat stopped.

## No design has all four

A parent reads *a* before a pause and *b* after it. A heartbeat reads *h* late in the pause.

1. The parent's deadline outlasts the pause, so *b* is close to *a*.
2. A heartbeat that times itself goes on, so *h* is a pause later than *a*.
3. No reading goes back, so *b* is not before *h*.
4. Readings are plain numbers.

With 4, the first two contradict the third. 0.5.0 gave up 1, one clock for the process gives up 2, and 855 gave up 4. **Now 3 is given up, and only against a thread that ran on through the pause.**
Such a thread sees the task's stamps as older, which a slow task would give too. Only the task's view of that thread's stamps is new, and `test_a_threads_reading_is_not_in_the_future` keeps it.

## The rule

- Once a pause has touched a task, `time.monotonic` gives its clock.
- A thread or a marked child starts at its parent's reading. A child starts no earlier than the last reading in its process.
- Another thread runs on in real time, except while it waits for a ref itself, or is at a stop. Nothing reads its code.

| program | 855 | now |
|---|---|---|
| A reading that is copied, rounded, scaled or serialised | Wrong | Right |
| A deadline that goes to a later child | Wrong | Right |
| A heartbeat in a `for`, in `sched`, or with two ways out | Stops | Goes on |
| An alarm that is set during the pause | Rings | Is held |
| A child's reading, against its parent's next | Ahead by the pause | Of 24, one was ahead, by 7 ms |
| A stamp from a thread that ran on | Right for the task | Ahead by the pause |
| A timeout on another thread, that is no `Timer` and has no future open | Put off, in some loops | Fires, as in 0.5.0 |
| The first `Timer` of a heartbeat that is no daemon | Rings, if its code mentions `start` | Waits. It makes the same calls as a watchdog |

Unmarked work pays one test of its offer. A future that a task's other thread makes is also put on a list.

## What failed

The first build showed a task's whole lag from its start, with no word from its launcher. That is the simplest rule, as the runtime's clocks agree with each other.
But they agree only to 10 ms, and a worker's start was counted on one side alone. So a child read 5 to 54 ms earlier than its parent had, and that would have held with no pause too.
Now readings are real until a pause, the launch carries the parent's lag, and the offer says when it was made. In 24 launches no child read earlier.

- A module's thread that had been at a stop stayed behind for every later task. It is now on time again once the task is over.
- An import that read the clock kept its task from starting at the launcher's reading, so imports go by the task's clock too. One that has read the real time before the first pause
  still keeps the worker's start in its task's readings, and on starved cores a child was over 3 s ahead of its parent that way.

## Polls on the task's own thread keep the guess

Two rules with no guess were tried in its place, on 51 tests of timing, in one run each. The patches only replace the answer of `around_caller`.

| rule | open cases that it mends | tests that it breaks |
|---|---|---|
| [Any sleep, launch or reading beside a paused descendant is a turn, and takes no time](1021-every-sleep-is-a-turn.patch) | A coroutine's poll | Five: three races that a parent's `sleep` rightly loses, the polls that count their turns, and a supervising loop |
| [Any such sleep lasts until the resume](1021-every-sleep-waits.patch) | A `while` that counts; a loop that looks like a poll | Three, in which a parent must run on during its child's pause |

The second gives no wrong answer, but a parent would stop at its first sleep, with any lease that it renews there, and so would a caught dispatcher. The manual of 0.5.0 says that it runs on.
A poll, a supervising loop and plain work make the same calls, so a rule that reads no code must get one of them wrong. The guess gets more right than either rule, and
where it errs it gives [what another machine could](1022-what-no-design-takes-out-of-a-pause.md). So it stays, for polls alone.

## Why it was taken out

The claim above, that only a thread which ran on sees the order break, was wrong. Every process that the pause has not touched is such a thread.
A program that stamps its events with `time.monotonic()` in several tasks, and sorts them, got a wrong order after any pause. That was right on 0.5.0 and with 855, whose readings keep their real value.

An outside check ([1090](INDEX.md#checks-from-outside-and-users-trials)) has such a record. It counted 124 broken promises in 120 s with this design, and none on the same seed once its stamps came from `clock_gettime`.
Stamps in logs are commoner than copied deadlines, so the rows that this design mended are open again. Its rules for other threads and for alarms do not need plain readings, and could be taken alone.
With 855, a marked twin job's `time.monotonic()` counts its wait beside the paused one, which this design left out. An assertion on that became an expected failure, so that twin is held only to a timeout of 8 s in a pause of 9.
