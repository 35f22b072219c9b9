# A second review of changed checks

Subject: Tests and their reviews

A model that wrote none of them read the tests that had changed between 4ff37be and 4a53157 (model-made, by reading only). No rule of the simulation's oracle had changed. It found these weaker than what they replaced.

| check | outcome |
|---|---|
| Two tests of slow links were deleted for socket tests | Restored in `test_task_slow_links.py`. The upload's tasks now name their nodes, as a bounce sends a task again. Neither fails reliably on the old code, which the socket tests do |
| The wiped founder's test no longer outwaited the old 10 s | Restored |
| A module-state case had bound its globals as defaults | Restored, and it passes |
| The `follow` of a caught job watched for 3 s | Back to 10 s |
| A task whose argument never loads ends after its timeout and 15 s, where the old test allowed 5 s | Left: that is the product's limit (journal 337) |
| The test of small values puts 1.25 times the limit, not 2.3, and leaves out the node's own size | Restored in `test_task_leftover_bounds.py`, which no longer accepts an error either |
| The test of a neighbour's memory leaves 182 MiB free, not 103, and has one client | Restored in `test_task_admission.py` |
| Passing a module as a value now sends all its globals, and the test of state that stays at home was rewritten around that | **Not restored** then. [It is now](1242-a-review-of-the-checks-since-0-5-0.md) |
| The closed port's test lost its bound of 6 s | It has one of 15 s. The 6 s were chosen before there was a fix, which takes up to 9 (journal 313), and no promise sets a time |

A tester also noted that the tests of leftover threads and zombies wait longer than the expected failures did: the old forms are back beside them. Six files of successor tests were not compared line by line.
