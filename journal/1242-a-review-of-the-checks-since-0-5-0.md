# A review of the checks since 0.5.0

Subject: Tests and their reviews

A model that wrote none of them read the net changes from 208998b0 to 2598b106 in the checks below. The verdicts are model-made and from reading. No fault was planted. **None of these is looser than in 0.5.0.**

| check | change | verdict |
|---|---|---|
| The oracle | Rules for deadlines. No excuse for a task behind a `submit`, or for a breakpoint that was only late | Stricter. Nothing is left of [the six excuses](886-a-full-count.md#without-the-six-excuses) |
| The oracle | An adopted run has its adopter's ancestors | As strict. It no longer asks that a replaced attempt's timers stay stopped, as that attempt waits for nothing. It asks that of the adopter's, which it had never checked |
| `crates/sim/tests/seeds.rs` | 1,300 more seeds. The list of known failing seeds has gone | Stricter. The list asserted only that bugs were still there |
| `crates/noise` | New fields get their defaults | The same |
| The benchmark | Options for rushes, records, slow nodes and zones | With none given, the traffic and the checks are the same. An outage lasts up to 0.1 s longer. A rush counts a job that is dropped too early as late, and not as wrong: `mixed_run.py` checks that |
| `test_recovery.py` | Two tests of late voters have left it | Stricter. One asserted that a key gave a second value. Their successors are in `test_missing_voters.py` |
| `test_recovery.py` | A majority that is given up is frozen, and not stopped | As strict. The stopped form has its own test, in which that majority must save nothing |
| `test_retention.py` | It holds its node's port | The same |

The check that [468](468-a-second-review-of-changed-checks.md) could not restore is already back, with its first program, as `test_a_module_that_is_used_as_a_value_leaves_unread_globals_at_home`.

## Tests that were replaced later

| change | verdict |
|---|---|
| 707d4afb: the client of `test_late_edits.py` goes round the relay | As strict. In four runs with the node frozen for 0.8 to 2 s, the client never moved onto the relay |
| d65a7376: tests wait until a suspended client has stopped | Stricter |
| d65a7376: the retry of a lost reader launches nothing | Right for a kill, where the retry could come before the step. **Looser for a freeze,** where it cannot, so the old reader is back there |
| The runs on many machines compile their libraries first, as `pip` does | The set-up was wrong, and the rules are the same. But cold starts are then far lighter, so a pass does not clear the late starts of the first runs |
| In the simulation of actors, an actor reads only results that need no later actor | Right, as a cycle of waits deadlocks in any runtime. Its rules are the same |
| 9e733568: twins' timeouts of 2 s, and both clocks | Stricter |
| 579a6fcd: 50 turns for the benchmark of sessions | Stricter |
| f643dabf: a machine is signalled by its session | As strict. Only a subprocess with a session of its own now escapes, and no worker has one |
| 74ce7bdf: a worker is warm before the race through a freeze | As strict for the freeze. What it no longer meets is real: a slow start beside a parent that polls a file can change a race |
