# A relay that knows who dialled

Subject: Tests and their reviews

**Problem.** The tests' relay cuts or slows the connections of one machine. It looked for a connection's caller only once a fault needed that, by its two addresses, and remembered the answer.
By then the socket could have closed, and its port could serve another caller. [896](896-what-the-tests-wait-for.md) had left two such races. This entry is model-made.

| option | verdict |
|---|---|
| A port for each caller | Nodes dial the one address that each advertises. Only `test_late_edits.py` can do without a look, as its client goes round the relay |
| **Ask the kernel for the caller's socket as the relay accepts, and find which process has it** | Chosen. No byte has passed yet, so the caller still waits for its handshake, or has gone and does not matter |

The search reads links with Python's lock held. Giving it up for each could cost a switch interval each beside a busy thread.

**Failures explain themselves.** Every script and command of a test runs with `faulthandler`, and a failed test prints the end of each node's log that changed during it.

## Loops

Each ran 200 times on Python 3.14, in a development build, beside builds and other tests at a load average of about 20 to 50 on 32 cores.

| test | failures |
|---|---|
| `test_first_launches_from_threads_succeed_and_keep_the_warning_filters`, both cases. Its [crash](1301-a-half-made-remote-function.md) needs a release build | 0 |
| `test_a_running_task_does_not_stop_for_what_was_taken_away` | 0 |
| `test_a_pause_holds_a_ring_only_while_it_lasts` | 0. Its one failure stays untraced |
| `test_a_parents_wait_ends_as_it_would_with_no_pause`, both cases | 0. It had failed on starved cores, which this load is not |
| `test_a_task_that_fits_no_node_fails_and_the_others_run` | 0 |
| `test_a_client_that_fills_its_link_sends_its_arguments_once` | 0 |

`test_a_frozen_client_causes_no_second_copy` passed 15 runs of each case. `a_killed_node_is_suspected_before_its_silence_would_tell` was not looped.
