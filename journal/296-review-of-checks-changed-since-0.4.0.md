# Review of the checks changed since 0.4.0

Subject: Tests and their reviews

This review is model-made, by a model that wrote none of these commits. It covers each line that was removed or changed in an existing
check between 12a1053 and a2e303d, and four adapted scripts that first showed bugs. Nothing was built or run.

| Commit | Check | Verdict | Why |
|---|---|---|---|
| 8593887 | `PAST_PATIENCE`, `crates/control/tests/group/disks.rs:12` and `:50` | **Weakened, though not edited** | Its 6 s must outlast the wait for a silent voter, which rose from 3 s to 15 s (`crates/control/src/replica/verdict.rs:21`). If an empty or restored disk counted as a witness again, the group would still be waiting when the test starts the last voter, and the test would pass. `test_a_restored_store_is_no_witness` covers the restored disk, by the node's message. |
| 91fd9f4 | `signal_machine`, `tests/support/processes.py:75` | **Slightly weakened, in timing** | One `killpg` used to reach a node and its workers. Now the node's group is signalled first, and then each worker. On a thaw, an evicted node so has a head start in killing workers that could otherwise run on. The gap was not measured. Kills and freezes are as strict. |
| 8593887 | `roll_back`, `crates/control/tests/group/rig.rs:184` | As strict | It spares the new stamp, so the rollback stays one that cannot be seen. Seeds and assertions are unchanged. A copy over the whole folder is tested at `tests/control/test_recovery.py:82`. |
| 9e9a283 | The rig's `Done`, and the format's number | As strict | Results are compared in full. Only the new `Keeping` field is left out. The refusal's text is still exact. |
| c4eec55 | The simulator's seeds and oracle | As strict; stricter for new seeds | The ordinary and storm seeds in CI keep their generator and fault budgets. Timed seeds lose the excuse for races. Seeds from 5,000,000,000 up are no longer storms, but the seed tests used none. |
| several | The simulator's scenes, and other Rust tests | As strict | Only constructors, patterns and imports changed. |
| ac48070 | A leftover's launch, `tests/debugger/test_replaced_work.py:116` | As strict; changed with the design | The marked case expected the leftover to be ended, which was the bug. It must now wait, be reported and then run, as in the other cases. It still may not start during the pause. |
| 1af5817 | A follow beside a shared process, `tests/debugger/test_undebugged_time.py:425` | As strict | A gate removes a race in the set-up. All three stops still come before the follow, and the times and final assertions are unchanged. |
| fa9cead | A worker's own cache, `tests/runtime/test_task_state.py:425` | As strict; **the behaviour is reversed** | A cache had to outlive a change of other state, and now must not. Four exact outputs replace one. The changelog states this cost. |
| fa9cead | State that stays at home, `tests/runtime/test_task_state.py:419` | As strict, but it rests on an open bug | The assertion is unchanged. It now reads through the module's `__dict__`, which is a known issue (`tests/known_issues/test_known_state.py:72`), so a fix for that will need another probe here. |
| e6bc2eb | A task that changes a class, `tests/runtime/test_script_classes.py:211` | As strict | The old line required the bug: that `get` changes the client's class. The new ones require the same class, unchanged. |
| 91fd9f4 | A node's processes, `tests/cluster/test_node_process.py:26` and `tests/support/cluster.py:81` | As strict; changed with the design | Workers lead their own groups, so the node is found through the fork server, and its processes by `getsid`. Workers must still die with their node. |
| 62492d4 | The node's working folder in `tests/stored/test_stored_by_releases.py` | As strict | Only the folder changed. |

The scripts are not in the repository. Each was adapted to follow `docs/recovery.md`, and keeps its final check.

| Script | Verdict | Why |
|---|---|---|
| `empty_voters_never_rejoin.py:19-23` | **Weakened** | The group had to carry on while its survivor kept running. Now the survivor is restarted twice, the second time with `--accept-data-loss`. A restart was the original's control, so the trigger is gone. No result may be lost, as before. |
| `lost_majority_with_a_running_survivor.py:32-37` | **Weakened** | The same. Also, waits of up to 20, 20 and 40 s now come before the 40 s that were the whole limit. |
| `up_says_to_remove_a_sound_cluster.py:23-28` | **Weakened in outcome**; stricter on the message | `up` had to succeed. Now it must fail without advising removal, and succeed after `down`, which was the control, and a token. |
| `restored_voters_leave_other_nodes_deaf.py:41-44` | As strict for its bug | The restore now needs a token. The other two nodes still run throughout, and the waits and checks after the restore are unchanged. |

The three weakened scripts show that the new procedure loses nothing in their cases. They do not show that 0.4.0's promise of recovery
on empty folders holds: 0.5.0 withdraws it to prevent the loss of results, and the changelog says so.

After this review, `PAST_PATIENCE` was raised to 18 s, and a thaw now reaches the workers before their node.
