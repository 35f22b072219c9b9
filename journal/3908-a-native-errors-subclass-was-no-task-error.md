# A native error's subclass was no TaskError

Subject: Pickles, errors and a script's values

**Found by** a model tester, as a lead: a subclass of a psycopg2 error with two arguments escaped its `except`. That had since been mended, but `except TaskError` still missed it.

**Cause.** The class that is both was made only by the built-in allocator or by the error's own constructor. psycopg2 refuses the first, and the second wants other arguments.

**Fix.** It is then made by the native allocator, as the plain copy already was.

**Test.** `test_a_subclass_with_its_own_arguments_is_itself_and_a_task_error`.
