# Seeds whose every wait has a known outcome

Subject: The simulation and fuzzing

The simulation missed [sequential gets](397-sequential-gets.md) and [rings](396-rings-of-holds.md). Its work lasted 30 ms against deadlines of 24 s, its racers were leaves, and no job waited for an older one.

Seeds from 5,000,000,000 are *timed*. All work takes whole seconds and no slot, so the generator works out when each result comes. It then writes `get`s that just meet or just miss their timeouts, task timeouts that just
suffice, races between any two results, saved jobs that return refs, and rings of any length. The margin is half a second. They have no faults, so nothing is excused.

| option | verdict |
|---|---|
| Add the shapes to the other seeds | It would change every seed's program, and their faults excuse most close outcomes. |
| Run each program with and without its session, and compare | Twice the time, and two runs must be matched wait by wait. |
| **Work the outcomes out** | Chosen. One seed in seven has no session, which checks the sum against the real runtime. |

They found a second spin in the first fix of the rings, and [three](400-a-job-that-returns-refs.md) [more](401-results-that-end-during-a-pause.md) [causes](402-a-cancelled-future-moved-the-clock.md).

**What they leave out.** A client's later waits, as it has no clock. And a deadline that must be missed after a race of futures: the runtime cannot tell whether the task worked on while its future was held, so it is lenient. Both are known issues.
A ref in a saved job's result is always read, as a `follow` of one that is dropped waits for as long as a poll keeps that result, which is a minute.
