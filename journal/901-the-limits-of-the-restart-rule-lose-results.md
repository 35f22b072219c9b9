# Each limit of the restart rule loses a result when it is run

Subject: Restarts, backups and recovery

[900](900-an-outside-check-of-the-restart-rule.md) mended four losses, and left some limits that it had only read. A model that wrote none of that reviewed the fixes and ran the limits. The review, the finds and this entry are model-made.

## The limits

In each run a key gave a second value, while a sound disk still had the first. The tests are in `tests/known_issues/test_known_store.py`. None was mended, and none of these options was built.

| limit | what a fix would take |
|---|---|
| A rollback to after a voter's last heartbeat | Never count a restarted voter. Two of three that are killed would then both have to return |
| A founder's disk from when it was alone | Wait for every listed address, which [800](800-saving-waits-for-every-voter.md) turned down |
| A lost majority's token, on a disk that is rolled back to that log | A token that expires, or that is given only to a running process. Either changes the documented steps |
| A majority that was given up, beside its successor's empty disk | An operator for every empty disk after a power cut |
| Old nodes that boot after a `restore` elsewhere | New credentials for every restore. No node of either cluster need list the other |

**The first is wider than the manual said.** A port that refuses or resets keeps a voter in sight, and a firewall or a proxy can do that for a voter that runs. With a cut that reset connections, a result that was saved 5 s into it was lost.
Load can hide this, probably as a gap of 3 s ends the sight. So that test's mark is not strict: the resetting cut lost the result in two runs of three, and the short silent one in one of the two that finished.

## The review

The rule for voters that ran on, the token that names who is missing, and the end of a life whose job was given up each do what 900 says. Two things remain.

- **The hold after a token counts only nodes that live.** With three of five back, I killed the other two as the token acted. They were evicted, and 2 s later one voter confirmed a result. With its disk wiped, the key gave a second value.
  That was one run by hand. As a test, with a shorter join list, it gave no second value in three runs: `submit` waited once, and twice a result was confirmed alone and the cluster then did not come up. The moment is too short to hit from outside, so there is no test.
- By reading, a life that ends for a job that was given up takes its node's plain and paused tasks with it.

## A test that failed now and then

`test_the_survivor_of_an_interim_group_keeps_nobody_out` kills two of an interim group's three nodes, and waits for the third to have no leader. Once, on a build from before 900's last fix, it led for 30 s.
The test took three stamps for three voters. But a learner must be sealed before it gets a vote, and an only voter rightly goes on.

| when the two are killed | runs | the group had three voters | the survivor still led |
|---|---|---|---|
| As the third stamp appears | 6 | 0 | 6 |
| One `status` later, as the test did, 12 at once | 24 | 24 | 0 |
| Once the leader logs three voters, as it does now, 16 at once | 48 | 48 | 0 |

So 900's fix made the gap short, and did not close it. `status` shows only the real group's voters, so the leader now logs their number at debug level. The test's assertions are unchanged.

## `store_run.py` again

Development builds, on three busy cores.

| seed | episodes | `submit` calls | results read | breaks |
|---|---|---|---|---|
| 90117 | 15 | 10,982 | 19,035 | 0 |
| 90243 | 6 of `partition` | 5,323 | 10,099 | 0 |
| 90371 | 10 | 8,778 | 15,353 | 0 |

A first run of seed 90117 ended with a `TypeError` and no verdict, as I had changed the Python sources under it.
