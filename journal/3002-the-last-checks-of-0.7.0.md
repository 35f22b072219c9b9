# The last checks of 0.7.0

Subject: Checks from outside, and users' trials

These are of a4d87783, which has the last change to the product. Every run that was made is here.

## The outside check, twice

[The check](3021-the-outside-check-of-0.7.0.md) had an optimised wheel, the rules as [3140](3140-a-review-of-the-last-changes.md) tightened them, and seed 58173 both times. Neither run gave a wrong answer or landing, lost a result, duplicated a paused task, or let a copy change anything.

| cores | what it recorded | verdict |
|---|---|---|
| 4, with a load average of up to 158 on the host | 53 pauses and 7,386 values | **Five rules broke,** all on time. The store's, actors' and mixed runs held |
| 10 | 172 pauses and 18,623 values | All five runs held |

| broken on four cores | the record |
|---|---|
| `no_stop_fails_to_come`, 7 times | Four caught jobs, two attached and one marked. The five rows that were printed say that the job was still running |
| `no_stop_comes_late`, 5 times | Three jobs |
| `callers_of_a_paused_task_wait` | engineer6-9878-5: the client's timeout fired 0.5 s after its saved job's top task had stopped |
| `retries_do_not_run_away` | engineer7-9884-1: an attached saved job reached attempt 22 |
| `no_copy_delays_production` | One office's first booking took 5.4 s |

Four cores were my mistake, as the check is sized for six or more and the matrix had the rest. I take the breaks for starvation, since the same seed held on ten, but **I traced none of them.** They show that on a host that is far over its capacity, the promises about time do not hold.

## The matrix

`make matrix` passed: 14,673 tests and 574 expected failures, in 58 minutes on 28 cores.

## A new profile, which was not kept

I trained the optimiser's profile on the same four busy cores. Its first run did a quarter of the work of its twin, so its counts were lopsided. These are Kestrel's checked tasks a second per core, with the builds in turn.

| host | builds | runs | pairs |
|---|---|---|---|
| quiet | 0.6.0 | 2,845; 2,963; 3,084 | |
| | the new profile | 3,469; 3,184; 3,191 | 1.22; 1.07; 1.03 |
| often short of CPU | the old profile | 2,197; 2,824; 3,798; 2,877 | |
| | the new profile | 2,313; 3,433; 3,308; 2,916 | 1.05; 1.22; 0.87; 1.01 |

The first three pairs are well under [the 1.24 of c717e058](3101-measuring-0.7.0.md). The second host was too noisy to say whether the profile is why, or the later fixes, or the host. So the old profile stays, and `make release-check` refuses it as outdated until `make train` has run on a quiet machine.

On the quiet host, eight clients saved 9,500 to 9,700 jobs a second, against 0.6.0's 11,400 to 13,000. **That is a loss of a fifth,** and is not traced. One job at a time took 3.7 to 4.3 ms, against 4.4 to 4.6.

## Instructions

`make instructions` failed twice before it had a count. A debug worker had left between being listed and being told to count, so the script now counts again then. The third run was beside the test suite, and **missed its limit of 5% for misses.** I did not repeat it.

| more than with no debugger, % | control | no session | after a session | beside a pause |
|---|---|---|---|---|
| instructions | 0.16 | 1.93 | 1.93 | 3.96 |
| data misses | -1.80 | 5.14 | 5.66 | 7.92 |

`make layout` was not run again.

## Not measured

A model of [the batch that lost its slots](3000-the-run-at-full-size.md#what-the-run-found), with 160 nodes, had not ended after 200 s.
