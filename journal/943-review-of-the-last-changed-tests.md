# Review of the last changed tests of 0.6.0

Subject: Tests and their reviews

A model that wrote none of these changes read every existing test or rule that was changed or removed after 4ada407f, up to and including 992e04ed. The findings are model-made.
[942](942-review-of-two-fault-run-rules.md) covers 12858628.

| commit | change | finding |
|---|---|---|
| 711dca79 | Four tests run with a second kind of fault, and the test of twins counts every launch | Stricter. Each old case stays. The file that it deletes had no test |
| 6122552f | A task returns a lost attribute, where it took its `str` | Stricter. The stand-in still inherits the `__str__` that raises |
| 8a6f2730 | New fixtures for the voters' verdicts, and a second kind of token | **Looser in one place, and now tightened** |
| b18cdc3e | Unused imports are removed | No change |
| 723db4d8 | The tunnel hangs up only once the client has stopped | As strict. The fault now always happens, and no limit, sleep or assertion differs |
| 5d1815e6, 5189b4d3 | A test holds its node's port, and CI overlaps its steps | As strict. Every step still runs |
| 9eb3ad82 | An expected failure now asserts the right outcome | Stricter. But one error now names no machine, so the unchanged oracle cannot check its blame |
| 4fb3f62d | Three programs must raise, where they gave a recomputed value. Mended bugs move to `state_rule.txt` | The three are stricter. **Some moved programs are not shown to be as strict** |
| eb889439 | A catch by line is no longer bad input | Right, as that is the new feature |
| 519518e3 | A mended bug's case moves to an ordinary test | The case is kept, and one is added |
| cb7b0076 | A test waits for three interim voters, and not three stores, before it kills two | As strict. That is the state that it meant, and its assertions are the same |

**Programs that changed as they moved.** The seeding set-up now uses `executemany`, where it had one `executescript`. The late variable now names a database's file, where it named a table.
Their first forms are in no test, and were not run on the mended code, as two builds for that did not end in time. The two programs about files were also rewritten.
Another model then ran all the first forms on df016497, and they pass.

**The token's race.** One check has the last voter come just as a token is given, when only the token's node may decide. 8a6f2730 gave a waiting majority a token of its own, and the check
went on with the other kind, which an operator does not have then. It now gives both.

| code | the check at 8a6f2730 | now |
|---|---|---|
| Changed to overlook a majority's token in that race | Passed | Fails |
| As it is | | Passes |

The two tightenings, here and in 942, only add cases or narrow an excuse. Another model read both, and agrees.
