# A review of the benchmark, the oracle and the store's tests

Subject: Tests and their reviews

A model that wrote none of it read the changes from 208998b0 to 842785cd. The verdicts are model-made, and from reading.

| change | verdict |
|---|---|
| Kestrel's orders, task sizes, default load and check of answers | Unchanged. With no `--rush`, the arrivals are the same draws |
| `--rush` does not count a dropped job as failed | A new mode, which reports them as late. One that is dropped in the warm-up is counted nowhere |
| `slow` faults and zones | New. An outage still lasts 6 s |
| `crates/noise` | Only defaults for new fields, so it never varies those |
| The oracle's excuses for a `submit`, a lost channel, a raise, a later fault and a cancel | Gone or narrower |
| The oracle follows adoptions to a paused task's ancestors | Stricter: the adopter's timeouts are checked, and the replaced ones were excused |
| The rules that a copy stands still, and on deadlines | New. The first excuses a node out of reach, and production's second job |
| The fixed seeds | All are kept, with 1,300 more |
| `known_seeds_still_break_a_rule` was deleted | **Looser. It is back,** with the three seeds of [1924](1924-a-count-of-seeds.md), which still break their rules |
| `test_keys.py` expects a cancel to fail beside a frozen owner | As strict: the same count, and one outcome |
| `test_retention.py` keeps its port | As strict |
| `test_recovery.py` gives a token after a disk is wiped or copied | Each compares the same result. They no longer show saving with no operator, which [the restart rule](800-saving-waits-for-every-voter.md) gave up. Each first checks whom saving waits for |
| Two tests of a late voter, and the first form of one of a given-up majority, left that file | They are in `test_missing_voters.py`. Two had asserted a key's second value, and now require its first |
| The lagging store's fault, and the order in which first voters are replaced | They force the state that the tests were written for, and assert the same |

## Suites side by side

The five tests that [896](896-what-the-tests-wait-for.md) saw fail by timing ran on Python 3.14 beside the debugger's suite on 3.11, at a load of 20 to 60 on 32 cores. Each passed 20 times in 20.
The three whole suites were not run side by side again, so that is not shown to be steady.
