# A formatter kept its globals' first values

Subject: Code, files and packages

**Found by** a model ([1512](1512-six-more-testers.md)). After `STAGE = "save"`, tasks' records still said `load`.

**Cause.** The formatter's pickle was made again only when a logger or a handler changed.

| option | verdict |
|---|---|
| Pickle it at each launch | A formatter that counts its records would need new workers at each launch. Not built |
| Run every such formatter in the client | It would have the value at the record's arrival, and none of the worker's own data. Not built |
| **Watch the names that its code reads and does not write** | Built. It is the rule for modules |

**Cost.** A launch after such a change needs new workers, as after any other setting. So a loop's variable is better passed by `extra=`.

**Left.** A closure's variables, and all but the first 1,024 objects, are not watched. A container that the formatter fills through another name costs new workers.

**Tests.** `test_a_formatter_sees_a_value_that_has_changed` and `test_what_a_formatter_writes_needs_no_new_worker`.
