# Storms: aiming the simulation

Subject: The simulation and fuzzing

## The problem

A twin turned up about once in a million seeds, which take four minutes, and any change in the messages draws other numbers. So a fix could not be told from luck.

## What was changed

Seeds from 1,000,000,000 are *storms* (b8dcf0f). Lower seeds draw as before, so that the millions in [the table](50-simulation.md#a-million-at-a-time) stay comparable.

| | other seeds | storms |
|---|---|---|
| sessions | 0 to 2, mostly 1 | 1 or 2 |
| a task launches another | at random | first of all, while the job has room |
| a task's first attempt raises, in seeds with retried exceptions | 15% | 50% |
| faults | 0 to 3 | 2 to 8, mostly in bursts |
| aimed at | any running task | any attempt of a task above a shown stop |
| crashed workers and reset channels | 21% of faults | 61% |
| adoptions in a seed | 0.07 | 0.6 |

The aim was a twin in every thousand seeds. It was missed by far: storms gave 5 in 330,000, about ten times the old rate, at twice the cost a seed.

## The excuses hid more than the generator did

A model-made review pointed out that one lost channel, of the session to any node, excused every twin for the rest of the seed. Storms reset channels all the time, so most of them
checked nothing. With the excuse held to the peers of the paused task's own line (a8665c8), the code that had just passed 300,000 storms gave 11 reports of a twin in 200,000. Two of the four that were read were real. The new check on passed breakpoints
found four more mistakes in its first 100,000. Both led to [the second look](90-offers.md#which-new-stops-count).

The first form of that check blamed 502 of 100,000 storms. Most that were read were doomed work that nobody redid, as nobody wanted it. It now blames a run only if each task above it
waited for the next, and ended once. So it misses a passed stop below an ancestor that was run again. Tests of the engine cover that order.

## Two sessions

The twin of a caught task in a job with two sessions was not replayed. Storms, of which half have two sessions, gave two faults of that kind:

| fault | fix |
|---|---|
| A job's owner heard of one session's end, and gave the job to the next, before another node did. The attach stopped there in silence, and its sweep gave the tasks below made-up places. | The attach waits at that task, says so, and goes on when the first session ends there. |
| A step landed in a job that its owner had just given to another session. Retries asked that one, which knew of no pause. | The step fails, and says who has the job. |

Two more were the check's. It dated a pause, and an attach, from a session that had since left.
