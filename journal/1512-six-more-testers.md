# Six more testers

Subject: Checks from outside, and users' trials

Three models tested dbaa961f, and three more tried the fixes in 1500 to 1717. None wrote the code. The finds and verdicts are model-made.

| part | finds | what held |
|---|---|---|
| Recorded runs, and reading | 12 | Eight runs on up to 30 nodes lost no saved result, and landed no step wrongly |
| The store and its tools | 9 | 121 rounds of power cuts and disk faults changed none of 10,187 answers |
| The client and the front ends | 16 | asyncio, futures, mocks and an editor's attach |
| The debugger's fixes | 8, all regressions | Contexts in 16 scenes, and ten steps after `up` |
| The fixes to the store and to memory | 8, seven of them regressions | Repeated restores, and checksums under pressure |
| The fixes to files, logs and shipping | 12, eleven of them regressions | Shelves, and 60,000 forwarded records |

Nine of the first twelve came from reading, and three from the runs.
**Guards that guess a program's intent bred losses again.** Two fixes were taken out: the [triggers for exit handlers](1560-exit-handlers-put-old-rows-back.md), and telling a computed seed from the system's.
No tester has tried the repairs.

## Open, with no test

| find | new? | likely cause |
|---|---|---|
| `submit` raises an argument's own error that was raised `from None` after a caught timeout | Yes | `_condition_behind` ignores `__suppress_context__` |
| A new job waits for a large node that was drained long before | Yes | `lately_lost` counts a node that has left |
| An upgrade asks for the token if a dead voter was once replaced | Yes | Replaying the log fills `former_voters`. It is kept as a cost |
| After `sys.path.insert`, a module that tasks had imported is swapped | Yes | Late imports follow the new path |
| A preloaded library's `from os import stat`, or another cache's bound `pop`, has no pickle | Yes | Each is our wrapper |
| The client's timed rollover waits for a lock on its folder | Yes | Mended for a rotator that logs. Another program's lock was not tried again |
| After Ctrl-C, typed commands reach a script's `input()` | No | Both read one terminal |

**Leads.** A catch missed its match just after a full restart. An attempt moved beside its paused backup. After `up`, `into f` enters a callee's launch of `f`. A logpoint's `{km:.2f}` is an error. Under the debugger, a module named `queue` is passed over.

## Changed checks

| check | verdict |
|---|---|
| Those that [1309](1309-new-testers-try-the-fixes.md) lists | Four are restored, and so is the check of stored jobs on another Python. The `follow` may also land exactly in the retry, and the awaits' real time leaves out waits for a core. Two in `test_recovery.py` and one in `test_witnesses.py` still accept two outcomes |
| Two new excuses in the oracle, two store tests that no longer asked for the key, and a catch's smaller workload | Put back after the review |
| The memory tests that left `test_known_neighbours.py` | They have smaller sizes, and wait 30 s for 5. Their author saw each fail on dbaa961f |
| `test_crashes_on_a_crowded_node_cost_neighbours_no_retry` | Its node grew from 1 GiB to 3 after it failed in all three suites. Load was a wrong guess: it fails when all tests are collected, probably as workers are then larger. **That hid a new bug,** as the bystanders' own processes end another task. `test_known_bystanders.py` shows it, and passed on dbaa961f |
| The "compared" cases of `test_an_old_copy_replaces_nothing` | Looser, and the rest is an expected failure. Not reviewed |
| The preloading tests | 12 workers for 25 |
