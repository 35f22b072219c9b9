# A reset that left no trace reached no worker

Subject: Module state

**Found by** a model, as what [1400](1400-a-refreshed-table-stayed-old.md) left. Only tasks had loaded a table. The client ran `_table = None`, or `if key in memo: del memo[key]`, and tasks kept the old rates.

**Cause.** No value changes, so no comparison can show it. Only the fact that the line ran does.

**Fix.** The walk of the client's code finds the writes that drop something of the worker's own (`rule/drops.rs`). The interpreter says when one has run (`resets.rs`), and later launches get new workers. Behind a test for presence, the test counts.

| how to see a line run | verdict |
|---|---|
| **`sys.monitoring`, on that code alone** | Built, from 3.12, with tool 5. Other instructions switch themselves off |
| A trace or profile function on 3.11 | Not built. It slows all of the client, misses other threads, and displaces a debugger |
| A frame evaluator | Not built. Python's calls would use the native stack |
| A name with its own `__hash__` in the code | Not built. Such code could not be marshalled or copied |
| **3.11's own counters** | Built. An adaptive instruction counts down as it runs, and a function that is not specialised counts its calls. Each launch reads and resets them |

**Wrong turns.** At first only the count of calls was reset. After 32,768 calls between launches the function was specialised and stopped counting, so its instructions are now put back too.
Two plain programs then cost a process for each of ten launches: a `reset()` that a constructor calls for other objects, and a connection that the client closes after each request. The first is now watched where it is called. The second does not count.

**Cost.** Each launch after such a line starts a process. A program that may have one has its client's code followed at the first launch. On 3.11, a function that has one may stay unspecialised. No time was measured.

**Left.** Code that is new since the last launch, such as a notebook's cell. A loop over the client's keys, which runs no line at all. On 3.11, a global's assignment that is alone in a branch has no counter near it, and by the interpreter's design a traced client passes the instructions' counters by.

**Tests.** `tests/runtime/test_task_state_reloads.py`. Its `test_any_reset_that_leaves_no_trace_reaches_tasks` is expected to fail.
