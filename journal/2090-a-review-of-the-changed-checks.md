# A review of the changed checks

Subject: Tests and their reviews

This is model-made, by a model that wrote none of the changes from 842785cd to 199bb4cd. It changed no test, and ran none against its old bug.

## Existing checks

| check | verdict |
|---|---|
| Three tests that a password stays at home | Stricter. They search the worker's memory, and must find a secret that does travel |
| Two tests of finalisers, and one of a handler that does not merge | **Looser** in when or where a row is written, on purpose ([2080](2080-checks-that-were-made-strict-again.md)). A lost or doubled row still fails |
| A dependency's 2025.4 against 2026.1 | It asserted a wrong answer. It is a strict expected failure now, and a new test checks that no task is refused |
| The record factory's expected failure | As strict. Its mended case is a passing test |
| `late_word_from_a_jobs_earlier_owner...`, `test_lists_a_jobs_tree`, the second cancel, refs inside kept ones, the two tests of spilling, the fault run's `struck` | Stricter |
| `launches_are_found_in_the_order_that_they_happen`, which no author listed | As strict. It expects `legs.price` for `price`, which is [the fix](2002-an-editors-target-went-by-a-bare-name.md) |
| The `postgres` fixture | **Looser:** it skips where `initdb` cannot be started, which was an error. But CI now installs the server and its driver, so it runs more |

## Ways to fail now and then

None showed.

| doubt | what was tried |
|---|---|
| The second job starts late, in the test of a deadline beside it | Delays of 4.8 and 6 s pass, once each way |
| The node stays frozen for long, in the test of a cancel above ended ancestors | Freezes of 1.5 and 5 s pass |
| The test of the last sixteenth misses its window | The other task's table alone is over the mark, and 111 MiB stay free |
| Workers grow with the test process, at the small sizes of spilling | They pass once with all tests collected. An optimised build was not tried |
| A strict expected failure passes | Two of kept refs ran 10 times, and two of native reads 20 |
| PostgreSQL and Redis on Python 3.14 | 34 cases ran 5 times |

**One risk stays,** by reading. `struck` is capped at 2.5 s, and a strike has taken 2.3. Beyond the cap the run charges its own delay to the product, and can take a short freeze for a lost machine.

`.ci/run` installs neither `faketime` nor `nft`. Without them the two expected failures that need them are skipped.
