# What the seeds still find

Subject: The simulation and fuzzing

A model ran these, and traced what it could. The aim was a million fresh seeds and 300,000 storms with nothing left untraced. **The numbers were reached, and most of what they found is not traced.**

## The last run

At c81fb699, with the strict rule in `gaps.rs`, 22 of 1,320,000 fresh seeds broke a rule: 13 of 900,000 plain ones, 7 of 300,000 storms and 2 of 120,000 timed ones.
All 22 do so before the fixes in [640](640-a-second-attach-undid-a-failure.md) to [644](644-a-step-to-a-stop-that-was-not-yet-shown.md) too. On another 901,600 seeds, those fixes took the count from 26 to 17.

| seed | rule | what is known |
|---|---|---|
| 1500056780 | second copy | A frozen node woke, read the `Run` of an attempt that its owner had replaced, and started it as the retry's stop was shown |
| 1500080328 | second copy | An attach found a parentless task and its copy, and each then submitted a job with no key. The second was not held back |
| 600146326 | second copy | A `follow` stopped in a lost attempt's leftover, while the retry's copy had been running for 3 s. Traced only that far |
| 600688507 | second copy | Not traced |
| 600316169 | race | Not traced |
| 600210212, 600280245, 600548116, 600595168, 600816947, 600819633 | a timer ran in a pause | Not traced |
| 1500165471, 1500298182, 5500111441 | a false timeout | Not traced. The last has no fault |
| 5500030337 | a late result met its deadline | Not traced. It has no fault |
| 600233542, 600354840, 600668781 | a timeout was late | Not traced |
| 600209136, 1500196687 | a step failed with no reason | Not traced |
| 1500117080 | a lost machine was reported late | Not traced |
| 1500144811 | an invariant | [Mended](673-a-step-marked-a-backup.md) |

`known_seeds_still_break_a_rule` expects the open ones to fail. A change to any message can give a seed another run, so it asks only that some of each group still do.

At 18104a88, 3 of another 100,000 fresh seeds broke a rule: a race (700061296), a late timeout (1600002699) and a false one with no fault (5600006055). All three do so before those fixes too, and none is traced.

## The run before

Its 13 seeds are below as they were first listed. Six are mended: 1300121351 ([640](640-a-second-attach-undid-a-failure.md)), 1300114137 and 1300132317 ([641](641-a-failed-attempts-launch-outdid-the-twin.md)),
1300149019 ([642](642-a-failed-attach-still-stopped-tasks.md)), 400067565 ([643](643-late-word-that-a-pause-goes-on.md)) and 1300119073 ([644](644-a-step-to-a-stop-that-was-not-yet-shown.md)).
These were traced, with two from the 901,600, and are open:

| seed | cause | why it is open |
|---|---|---|
| 400094594 | A saved job had ended at an owner that was cut off from the voters, so an attach found only its parentless tasks. The next owner ran it again, unmarked | The attach would have to wait until the result is stored, or be recorded for a job that has ended |
| 1300003243 | An attach failed for another session's sake, but had marked a leftover. That one's retry asked the session which had no stop | Sessions know nothing of each other's stops |
| 1400040749 | A node that heard nothing ran a backup. A `pause` later stopped a leftover of the original | As 200008131, below |
| 500280412 | A catch stopped a leftover while a frozen node hid the retry above its copy. The copy's report named a known parent, which nobody had reported, so it did not count | Doubting every such stop would pass more breakpoints. Not tried |
| 400129897 | With no leader, a task stood in `submit` on the racer's node, and the racer started only once that returned | The fault delayed it, and nothing had paused. The check was left as it is |
| 400187415 | A launch in a job that a retry had submitted again waited for its twin, which had just resumed, and its caller's timer stood meanwhile | That wait is by design. The check was left as it is |
| 1300023089 | A failed `follow` and an `into` came to one pause. The session let it go for the first, so the second landed later | The session would have to wait for reports that may not come |

At 37d0525, after the fixes in [599](599-an-earlier-attempts-job.md) to [614](614-a-step-blamed-the-healthy-end.md), 13 of 400,000 fresh seeds broke a rule. None of the 13 has had a fix tried.

| seed | rule | what is known |
|---|---|---|
| 1300003243 | second copy | Two sessions each had a part of the job, and the other's part was retried |
| 1300121351 | second copy | No fault: a saved job's top-level task raised during an attach, and its retry's launch was not compared with the stop. Cause not found |
| 400094594, 1300114137, 1300132317, 1300149019 | second copy | Not traced |
| 400067565 | race | A paused racer's report was 1.5 s on a cut link, and that time seems to have been charged to it |
| 400129897 | race | Not traced |
| 400187415, 1300019178 | a timeout was late | Not traced |
| 400017461 | a timer ran in a pause | Not traced |
| 1300023089, 1300119073 | a step's landing | Not traced. Perhaps the unshown stop, below |

Of the ten that I replayed at 3ff62c0, seven fail there too. 400067565, 400187415 and 1300132317 do not, which may be drift or a newer change.

## Traced in earlier runs, and open

| seed | cause | why it is open |
|---|---|---|
| 1100163747 | A leftover's copy starts when nothing is paused, and a `follow` stops the adopted task a minute later | With no debugger it runs too. Ending it [was a bug](403-a-pause-ended-unrelated-work.md) |
| 200008131 | A cut-off node had started a backup before the stop | Only [refusing the stop](410-silence-is-not-agreement.md) would help |
| 1100279483 | A stop waited 3 s for a silent node, while an ancestor that had lost its marker was retried | No fix tried |
| 1200011333, 1200031680 | A launch was let run as no twin, or after a resume | Traced only that far |
| 1100092990, 200066757 | A parent ends above a paused child. Its result and the child's hold take different paths, so an ancestor's timer can run between the two | The result would have to wait for an answer from every ancestor |
| 1100211191, 1100280046, 1200039498 | A timer runs for a moment during an adoption | Traced only that far |
| 300027705 | A launch that an attach had just marked adopted a task with a passive marker, which then passes breakpoints | No fix tried |
| 1100060746, 200022505 | A step in a parentless task fails for a silent machine that has no retry of it | The session cannot know that |
| 200107203 | A leftover's launch waits for a stop's parent, [by design](419-a-leftovers-copy-of-a-stops-parent.md). The check does not know that rule | The check was left as it is |
| 5000044834, 1200023563 | The program itself is slower than its timeout, with no pause | The generator was left as it is |

## Built, and not in this release

These two came too late for a test by anyone else.

| bug | change | how far it was checked |
|---|---|---|
| A `follow` as the parent's worker dies says that the result was dropped unread. A model found it from outside, in 5 of 40 tries | The owner's `Abort` is ahead of its refusal, so look again then whether the task is an orphan | A scene, and the usual seeds |
| An adopted task's `set` of refs has the old order | Hash by the new ids if the worker has hashed no ref yet. The table must be the process's, as equal refs can have different holders | Written, never compiled |

An adopted task's `task_id` has no such fix: it may have used the old one already.

## Two checks were wrong

- A wait on an evicted machine counted as a link between a timer and a pause, though the live retry had rightly stopped waiting (56636, 1000059012). Such a machine's attempts are now left out, and so are their own timeouts.
- A second step that came to a thread paused at its entry was never counted as at the entry (5000011045).

## Noise

Both noise tests passed 200,000 cases at 3ff62c0 (`PROPTEST_CASES=200000`). [The hang at case 32,905](204-four-panics.md) did not come back, though the messages have changed since.

**The change to `gaps.rs` was undone.** Its reviewer found that it also stopped checking the timeouts of runs on evicted machines, so it was looser than the rule that it replaced. The fixed seeds pass with the old rule.
The run at 37d0525 was made with the looser one. A rule that leaves out only an evicted run's *wait* has not been written.
