# Review of the last changed tests of 0.6.0

A model that wrote none of these changes read every existing test or rule that was changed or removed after 4ada407f, up to and including 33247333. The findings are model-made.
[942](942-review-of-two-fault-run-rules.md) covers 12858628.

| commit | change | finding |
|---|---|---|
| 711dca79 | Four tests run with a second kind of fault, and the test of twins counts every launch | Stricter. Each old case stays. The file that it deletes had no test |
| 6122552f | A task returns a lost attribute, where it took its `str` | Stricter. The stand-in still inherits the `__str__` that raises |
| 8a6f2730 | New fixtures for the voters' verdicts, and a second kind of token | **Looser in one place, and now tightened** |
| b18cdc3e | Unused imports are removed | No change |
| 723db4d8 | The tunnel hangs up only once the client has stopped | As strict. The fault now always happens, and no limit, sleep or assertion differs |

**The token's race.** One check has the last voter come just as a token is given, when only the token's node may decide. 8a6f2730 gave a waiting majority a token of its own, and the check
went on with the other kind, which an operator does not have then. It now gives both.

| code | the check at 8a6f2730 | now |
|---|---|---|
| Changed to overlook a majority's token in that race | Passed | Fails |
| As it is | | Passes |

The two tightenings, here and in 942, only add cases or narrow an excuse. No other model has checked them.
