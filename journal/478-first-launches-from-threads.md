# First launches from several threads raised, or silenced the client's warnings

Subject: Code, files and packages

**Found by** CI, once, in `test_a_full_store_refuses_jobs_and_loses_none_with_its_leaders_disk`, whose six threads submit
at once. The second half is a model-made find, from reading the line that had failed. 0.4.0 has neither, as it parses nothing in a client.

**How it showed.**
1. On Python 3.11.7, `submit` raised `SystemError: AST constructor recursion depth mismatch`.
2. On any Python, `warnings.filters` could keep a filter that ignores everything. With `simplefilter("error")`, neither the client
   nor its tasks then raised on a warning. That is a silent wrong answer.

**Cause.** A launch reads the program's text with `ast.parse`, inside `warnings.catch_warnings`, with no lock.
1. That Python keeps the depth of the tree that it is building in a global. An allocation can start a collection, a finalizer or a
   `gc` callback lets another thread run, and that thread's parse changes the count.
2. `catch_warnings` saves and restores a global. Two threads that overlap restore in the wrong order.

**Options.**

| option | verdict |
|---|---|
| A lock round the parse | The program's own threads parse too (`traceback` does), and use `catch_warnings`. A finalizer that launches would deadlock. |
| Parse again after a `SystemError` | It hides ours, but our parse still fails the program's, and the filters stay wrong. |
| `gc.disable()` in Python | Another thread can run between the calls, and switch it on again. |
| One native call, with the collector off and a filter for this thread alone | **Taken.** No Python code runs inside it, so no other thread does. |

The tracer had both parts already, but the build with no debugger has no tracer. They moved to the crate `discreet`, with the second
copy of the guard that stops the collector. The tracer's own parse left the collector on, so it had the first bug too.

**The same mistake elsewhere.** `literal_eval` of a counter's text parsed too. A worker wrote libraries' options inside
`catch_warnings`. The search for options noted that it was done before it had its answer, so another thread could use the last one.

**What is left.** The first name outside ASCII makes Python import `unicodedata` inside the parse, where another thread can run.

**Wrong guess.** That the suite was dependable because it had passed. The failure stayed unread in CI's record while other fixes went in.

**Test.** `test_first_launches_from_threads_succeed_and_keep_the_warning_filters`. Without the fix its first case raised and its second
lost the filters, in 3 runs of 3.
