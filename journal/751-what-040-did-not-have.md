# Which open bugs are new in 0.5.0

Subject: Tests and their reviews

A model ran `tests/known_issues` of 2452e5ae against 0.4.0's wheel, on Python 3.11, with `--runxfail`. The tests of recovery and of slow uploads were left out.
Of 89 cases, 14 passed in 5 runs of 5. The changelog (`git show 208998b0:CHANGELOG.md`) lists those, as the README named only two of them as new.
At 5da4a392 there were 107 cases, and three of the added ones passed too, in 4 runs of 4.

The crash beside `tracemalloc` passed in 2 runs of 5, so 0.4.0 has it too. A case that failed may have done so for another reason than its own bug, so the list can be short of some.

The same check found that the manual's steps for systemd waited for ever: a founder waits for its join list unless it has `first-start`, and those steps start the other nodes only afterwards. They now name that file.
