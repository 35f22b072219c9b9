# Pickling plain data ourselves

Subject: Pickles, errors and a script's values

**Problem.** [27](27-pickling.md) judged that an encoder of our own could save no more than the 0.45 µs that C pickle
takes for a small call. That figure came from a hot loop. In a worker, each `dumps` and `loads` allocates a buffer and a
memo table and frees them again, every key is made and hashed afresh, and a walk comes first to see whether the value is
plain. Values of more than 256 objects, such as Kestrel's orders, also set up cloudpickle.

**Options.**
- `serde-pickle` and its like map pickles to trees, which have no sharing or cycles. Not tried.
- A format of our own would be a little shorter. But saved jobs store these bytes, and adoption and the debugger read them.
- **Write and read a subset of the pickle format** (`crates/plain`, 1aa1871). Chosen. The old way is its parent, 7f7ea82.

Both directions give up on anything that they do not know, and Python then does the work, so there is no second set of
errors. Python's pickles begin with a frame and ours do not, so the reader turns the others down at their third byte.
An object with one reference cannot be met twice, so it needs no memo. The reader keeps 1,024 short strings.

| instructions a task, under Callgrind, 32 jobs in flight on one slot | workers before | after | client before | after |
|---|---|---|---|---|
| nested, no work | 44,276 | 29,311 | 5,869 | 5,234 |
| Kestrel, no work | 153,824 | 103,871 | 11,732 | 8,503 |

| a quiet host, 16 cores, four alternated runs | 7f7ea82 | 1aa1871 |
|---|---|---|
| Kestrel, short tasks, no sessions: share in task code | 52, 54, 54, 58% | 62, 57, 60, 60% |
| the rest, µs a task | 169, 158, 156, 123 | 111, 137, 122, 103 |
| empty nested tasks, thousands a second | 221, 183, 233, 257 | 210, 238, 245, 315 |

In a hot loop the gain is far smaller, and there is one loss:

| µs | `dumps` | ours | `loads` | ours |
|---|---|---|---|---|
| a call with a five-key dict | 0.44 | 0.22 | 0.54 | 0.28 |
| an order of 12 KB | 8.7 | 7.9 | 12.8 | 11.2 |
| 50,000 small records | 12,300 | 3,700 | 16,800 | 14,600 |
| 100,000 floats | 1,450 (1,010 to a file) | 1,500 | 1,830 | 1,670 |

An integer past 64 bits, or a lone surrogate, now sends its value through cloudpickle, which adds about 2 µs.

**Checks.** Random values with sharing and cycles must come back with the same shape from both unpicklers, and a damaged
pickle must be read as Python reads it or not at all. `fuzz/run plain` makes the same comparison, and found
nothing in 5.8 million inputs.

**Wrong guesses.** The first reader was slower than Python's on long lists (2,400 µs against 1,500), as it stacked every
item before it added any. It now takes 1,024 at a time. And PyO3's `cast_exact` makes an error value for each miss,
which cost 140 pairs of reference counts a task.
