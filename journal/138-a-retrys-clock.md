# A retry's clock

## The problem

Most of the seeds in which a pause made a timeout fire had one shape. A fault struck while a task's clock stood still, so its retry began 40 s behind. A result that it then
read had been charged for the same fault. The retry's clock jumped 34 s in one `get`, and it timed out after 23 ms of real time.

A fault comes at a real time, which has no place on a clock that leaves out pauses. After one, two clocks of a job can differ by any amount.

## Options

All three were built, and run on the same 20,000 seeds and 8,000 storms.

| option | new failures |
|---|---|
| The retry starts in real time (6a9d38b) | 2: an adopted task, still on the old clock, timed out on the retry's results. |
| It keeps its lag for order, and no lag ever counts against its timeouts | 2: a retry that was paused itself let a late child meet a deadline. |
| **Only the lag from before the retry or the adoption is left out of its timeouts** (53f4aec) | 0. In 20,000 more seeds, 2 met a deadline. |

Those 2 read a child that had been launched with the same old lag. That part now counts against results which share it.

Two smaller faults came out of the same seeds. An adopted attempt's clock could jump, and date its result 84 s in the future: a result is now never further ahead than
the age at which it was adopted. And a ref that an untimed child returned on the same node counted as timed.

## What is left

An adopted attempt's age includes any stall that it met before the retry, which a fresh launch would not have met. That can lose it a race or a deadline, in about 1 seed of 15,000.
