# An outside check of pauses

Subject: Checks from outside, and users' trials

A model that wrote none of [the clock](855-a-clock-below-python.md) or the new adoption checked them, so these finds are model-made. Runs were on Python 3.11, with a development build on three cores of a busy machine.

**The promises checked:** no false timeout, no second copy, no changed answer, no missed stop, production is untouched, heartbeats go on, and unrelated timeouts fire.

## Recorded runs

Five nodes, two production clients and three engineers ran under random faults, and the record was checked against each promise.

| run | size | broken |
|---|---|---|
| Seed 931, 60 s | 602 jobs, 84 stops, 13 faults | 0 |
| Seed 933, 75 s | 833 jobs, 84 stops, 15 faults | 0 |
| Random deadlines with no fault, seed 931 | 136 deadlines | 0 |
| Seed 932, 75 s, after the simulation's last fixes | 598 jobs, 84 stops, 15 faults | 1 flagged |
| Random deadlines on that build, seed 932 | 100 deadlines | 0 |

The flag was for a catch that was passed in silence. A retry had submitted a job with no key again, so two tasks matched a catch for one. The catch took the earlier launch, and the later one began 10 ms before that stop was shown.
The checker's rule wants the stop shown first, which the manual does not promise. So this reads as a false alarm, and the rule is unchanged. The later task did run beside the stop, as a second job that has already started may.

## Programs written from the code

These found every break. Of 21 small parents whose child was paused for 9 s, 16 changed their answer. On 0.5.0, 10 did. They were aimed at weak spots, so that is no rate.

| what | 0.5.0 | now |
|---|---|---|
| A native thread calls Python from a destructor as it exits | Right | The marked worker aborted, as `sem_wait` read a destroyed thread-local. Mended |
| A reading from a child, pydantic or `deepcopy`; a deadline through `ceil` | Right | Off by the pause |
| `xmlrpc` is given a reading | Right | `TypeError` |
| Three shapes of heartbeat on a pool's thread | Right | They stop |
| Four shapes of poll for a file; a late alarm; a reading in milliseconds; a deadline for a later child; a heartbeat in the awaiting event loop | Wrong | Wrong |
| A poll of a ref that adds up its sleeps; `multiprocessing.Queue` | Wrong | Right |
| A fork after a pause; readings in numpy, SQLite and JSON | Right | Right |

Reading loops from bytecode raised nothing at 5,224 calls in the standard library on 3.11, and 4,448 on 3.14. `tracemalloc` took ten times as long in a marked task, against 1.7 times on 0.5.0, in one run.

**Why the rest became failing tests.** Each mend that was thought of breaks a program that is right today. None was built.

| mend | what it would break |
|---|---|
| A plain number from after the resume counts as taken then | A long deadline that was made before the pause would come early |
| A copy of a reading keeps its tag | `dataclasses.asdict` would give exact serialisers the subclass |
| Any loop on another thread goes by the real time | A consumer with `get(timeout=)` would give up on its paused producer |
| A `while` with a counter stays in its sleep | A supervisor that counts failures would stop |

The first two share a cause: the lag is kept in the number's type. Plain readings with the lag taken off would remove it, at the price that 855 gives. That deserves a trial.

## Two tests that failed under load

**A twin that began before the stop.** Its `get(timeout=2)` includes a worker's cold start. It had failed 4 of 8 times before development builds had compiled bytecode. With bytecode it passed 24 of 24.
Without, it passed 8 of 8, but the same program with no debugger timed out in 1 of 8, and its other cold starts took 0.7 to 1.5 s. So the timeout was most likely a true one. The test is unchanged.

**A client's long absence.** It failed 1 of 8 times, with no `adopted` event, and its task ran once. The test sent `SIGSTOP` and hung up at once. In 2 of 12 further runs the client was still running after the hang-up.
One that connects again [keeps its channel for a minute](810-a-client-that-sleeps.md), so there is nothing to adopt. Forcing that order gave the same failure. The three tests of that kind now wait until the client has stopped.

## Wrong guesses, and what was not checked

A paused task's `Timer` did not hold up a production task in the same shared worker.

The code for repeated ids and paused memory was only read in part. Late edits and secrets in listings got no program of their own.
