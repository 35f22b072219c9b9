# A task's result had the script's old constants

Subject: Pickles, errors and a script's values

**Found by** a model, as what [386](386-a-class-in-an-older-ref.md) left. After `model = fit.remote()`, a sweep set `THRESHOLD` and launched `score.remote(model)`. The model's method read the first threshold each time. So it did a class's attribute.

**Cause.** `score` does not name the class, so its only copy is in the result. 386 tried to send the client's class, and that undid what the task had fitted.

**Fix.** A merge of three values, for numbers, short strings and `None`. A result holds each as its task left it, and as the client gave it. A launch that is given a ref carries those that the client has changed since it first sent them.
Where that differs from what the client gave, the client assigned it later, and wins. Otherwise the task's value stays. It also serves a `put` of a class that a function defines.

Only constants are sent, as they load nothing and keep nothing alive. Whole classes did both, and caused four bugs.

**A mistake in the first draft.** A value that went from 1 to 5 and back was no longer carried, though a result had been made with 5. One that has ever changed now always is.

**What is left.** A change inside a container, a new method or attribute, and a ref that only a module keeps. If the client assigns the value that it already had, the task's stays.

**Cost** (not measured). A launch that is given a ref compares each such constant. Once one has changed, those launches pickle their arguments twice.

**Test.** `test_an_older_result_has_the_constants_that_the_client_has_assigned_since`.

**What the next tester found** (model-made). A renewed constant can stand beside an old table, which gave an `IndexError` where the answer had been stale. A counter that both sides add to has only the client's count.
With 100 classes of 10 constants, launches that are given a ref fell from 60,000 a second to 8,000. The fix is kept, as a sweep that silently repeats its first answer is commoner and worse. `test_an_older_result_has_a_constant_and_a_table_of_one_moment` is expected to fail.
