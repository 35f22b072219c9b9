# A retry's clock

Subject: Holds, timeouts and races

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

## The excuse was too wide

The code did more than the table says. Once an attempt had been adopted or retried, no jump of its clock was ever charged. [The outside check](161-the-last-check.md) found this
on real processes, with one killed worker: a task with a timeout of 1 s waited for a paused child and a child of 3 s, and met its deadline. The simulation's counts did not move with it,
which is why a million seeds had not shown it.

Each option ran on seeds 0 to 159,999 and the first 25,000 storms.

| option | seeds and storms that break a rule | the real case |
|---|---|---|
| As it was | 15 and 7 | wrong |
| Excuse no jump | 18 and 9: five tasks time out for a fault | not run |
| Excuse a jump up to the lag at the adoption | 15 and 7 | right after a pause of 0.9 s. A pause longer than the slow child would excuse it again. |
| **Excuse a jump only after a wait for a result that a fault may have delayed** | 15 and 7 | right after 0.9 s and after 5 s |

A result may have been delayed if its task lost an attempt, or if it is not the reader's own child, since then the reader cannot know. In those cases the old excuse, and its error, remain.
The next outside check broke the first version (8314d5d) twice. Reading a borrowed `put` was enough to bring the excuse back, so a result that comes within 100 ms no longer counts.
Counting only results that came after the wait began was not enough, as a borrowed value has to be fetched.
And **the change has a price:** a fault further below a child is not reported upwards, and is charged. With the workers of its parent and its grandchild killed together,
an adopted task missed a timeout that it meets with no debugger. The old excuse should have covered that. It needs two victims, where the mended case needed one.
The whole mend is for each result to carry how much of its time a fault took.

## What is left

An adopted attempt's age includes any stall that it met before the retry, which a fresh launch would not have met. That can lose it a race or a deadline, in about 1 seed of 15,000.
