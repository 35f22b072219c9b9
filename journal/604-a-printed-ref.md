# A paused task that had printed a ref ran twice

Subject: Adoption and second copies

**Found by** a model, testing 0.4.0 from outside. A child did `print("pricing", refs)`, and was paused. Its parent's retry did not adopt it, so it booked twice.

**Cause.** A retry's refs have other ids, so a task that has seen one [is not adopted](210-one-value-for-an-id.md). Any `repr` counted as seeing.

**Fix.** Text that can only go to the output does not count (`python/hopstep/_printing.py`). `repr` looks at its caller's bytecode: between there and the next call is only formatting, and that call is `print` to the task's own stream, or a method of a global logger.
The arguments that `logging` formats itself count as output too. Anything else is still taken as seen, so a doubt costs a second run and no wrong answer.

| option | verdict |
|---|---|
| Adopt, and search the result for the old id | Misses a hash of the text, or an order that was sorted by it. |
| Forget the look when the text reaches `stdout` | `key = str(ref); print(key)` has printed it and kept it. |
| Ids that a retry repeats | [Too large](561-what-a-pause-still-decides.md). |

**Cost.** In a task, the first `repr` of a ref at each place disassembles that function. Not measured.

**Left.** A message that is built first and printed later, `print(..., file=)`, and a ref inside an object whose `__repr__` is Python code still count. The line that was printed has the old id, and so has a log handler that keeps its lines.

**Tests.** `tests/debugger/test_printed_refs.py`. Its two forms of output fail on 0.4.0, and five ways to keep the text guard the answer. The same seven forms were judged alike on Python 3.11 to 3.14.
