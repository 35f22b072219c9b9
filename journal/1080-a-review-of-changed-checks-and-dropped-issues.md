# A review of changed checks, and of issues that were dropped

Subject: Tests and their reviews

A model that wrote none of the changes read every test, model and benchmark that was changed, moved or deleted between d67ae994 and cb4e8b18. It asked whether the old one was wrong, and whether the new one is as strict.
The verdicts are from reading, unless a run is named. No fault was planted to see a check catch it.

## Weaker, and changed here

| check | was the old one wrong? | what was lost | now |
|---|---|---|---|
| `test_twin_jobs.py`, a timeout of 8 s for 2, in a pause of 9 s for 3 | Yes. Its 2 s held a cold start | A clock that ran through 7 s of the pause would pass | The debugged tours' clocks must also leave out over 8 s. The twin that is not debugged has only the looser limit |
| `test_many_objects_of_a_library_cost_a_worker_no_more_each`, any of three tries | It was noisy | One slow small run excused a large one | The least of three runs on each side, with the same limit |
| The scene of a node that has just joined | It stated a bug | That the job starts with no guard, and waits for a guard from the session itself | A scene has both again |
| `benchmarks/sessions.py` | Its intervals could not show 3% | The verdict left out lasting pauses. At saturation it took the root of the dose that was kept at 70% | The worse of the two costs decides, and each load has its own dose |
| The two failing tests of nodes that are given up | No. [No fix](1001-nodes-that-are-given-up-cannot-be-told.md) is not no loss | Their successors move the folders first, so cannot show it | Both are back unchanged, and still give a second value |
| The failing tests of a late `__del__`, and of equal closures | No | The test that was said to cover the first calls `gc.collect()`. The library's half of the second had none | Each has a failing test |

## Weaker, and left

| check | what it no longer shows |
|---|---|
| `test_a_parents_wait_ends_as_it_would_with_no_pause[late]` | The old one did move its own deadline. But the late wait now begins before the pause, so none begins inside it. On starved cores it can also give up before its child has paused, and pass with no pause in it |
| `test_a_reading_keeps_its_real_value_and_a_difference_leaves_out_the_pause`, deleted | It was right for its design, and for 0.5.0 in its first half. Nothing now shows that stamps by `time.monotonic()` keep their order between jobs, and after a pause they do not |
| `test_readings.py`, the paused child | That its reading is not ahead of its parent's next. It [can be](1021-plain-readings.md), and the known issues now say so |
| The simulated leader's briefing | Its leader is never the heir, and a real one can be. So the seeds cannot find that part of what [1030](1030-the-only-copy.md) leaves open |
| The simulated `Recall` | The oracle counts the run as ended at once, though one at work goes on. It already did so for a stubborn task |
| `sessions.py` | Cold starts are outside the verdict, idle sessions are in the baseline, and only short tasks run by default. A cost that does not grow with the pace, other than a pause's, is divided by the dose. So a "yes" is less than promise 6 |
| `overhead.py` | Its rows "from throughput" are inferred, and cannot see a fixed delay. Only the measured rows can show promise 1 |
| Two tests of cancels and two of memory, which now pass | They wait for the usual patience, and not 3 to 6 s. No promise names those times, and nothing can end by itself meanwhile |

## As strict

| check | why |
|---|---|
| `test_recovery.py` | The votes move another way. The same voters, stores and answers are asserted |
| A retry's job with another key | The old test wanted a job to run that may be the paused one's repeat, against promise 3. The opposite program has a failing test |
| Scenes that let 1 s pass | A later owner now waits 250 ms. Those that want no start are stricter for it |
| `test_task_versions.py` | The only subclass that it now admits is that for a missing package, which one of its nodes rightly raises |
| The verdict's unit tests | The deleted one asserted an unsound rule. The model now asks for an intact majority too |
| Four tests of old disks | They keep their faults, and must now get the first value, where waiting had been enough |
| The store's pinned bytes | Only one entry of the unreleased format changed. The old row of records is still read from the stored folders |
| `test_spares.py`, the proxy, the step that repeated its order, and jobs' heirs by zone | Only the set-up changed, or the check moved to where the fix is |
| The oracle | It has new rules, and no new excuse. A keyless job's id now takes more random bytes, so seeds that have one play differently. Seeds from 4,000,000,000 are no longer storms |

## What the stricter test showed

- A twin that is not debugged has its `get` held, but its `time.monotonic()` left out nothing of the pause. That is now a known issue.
- A marked twin's clock left out 14.3 to 14.7 s for a pause of 9.1 s, in every run. So its launch seems still to wait 5 s after the resume, though the paused task has ended. [1031](1031-the-other-seeds.md) mended that for the executor's wait. It costs only time, and was not traced.

## Issues that had left the README

| issue | verdict |
|---|---|
| Nodes that are given up, twice | The argument is sound, but a key still gets two values. Put back |
| A founder with no list, and a name or a memory that goes back | [1000](1000-what-a-disk-cannot-say-of-itself.md) leaves them open. Added |
| A setting that a library puts in a cached object | The task has Ray's answer, which the rule allows. But it is silent, and 0.5.0 had it right. Put back |
| A cache and a library's option, a log on another machine, a late import beside threads, equal closures, a late `__del__` | Each is mended in part or not at all, and the rest was only in the manual. Put back, as narrow as they now are |
| Two first workers that open one file, and an import's own SQL | Rows are lost. Added |
| The `id()` of an argument | An argument is a copy, as in Ray. It stays out |
| Polls, deadlines and races in a pause | Promises 3 and 4 allow them. They share a line and keep their tests |
| A `follow` after an attach | The line had dropped that the error is untrue. Put back |
| A second copy | Two cases that 1030 leaves open had no line. Added |
