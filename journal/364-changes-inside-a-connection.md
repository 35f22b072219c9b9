# Changes inside a connection were dropped

Subject: Module state

**Found by** models, in 0.4.0 and again in the new state. `ENGINE.echo = True`, a row factory, a new `bind`, an in-memory SQLite table, a weak set's members and a generator's position all stayed at home in silence.
A connection made from an inherited variable led to the node's database, beside a URL that was the client's.

**Fix.** The worker's own object gets:

- each attribute that the program's text assigns in anything of that name. All attributes would bring pids and flags along;
- its settings that differ. One that cannot be pickled is compared by its type and URLs, and raises if they differ;
- a weak container's members, and an in-memory database's pages.

A generator that the client has advanced raises. So does a connection whose statements lead to a variable that the worker's import read, and that differs from the client's.

| option, for the variable | verdict |
|---|---|
| Send it | Inherited variables stay at home. Only a check of 16 bits leaves |
| Compare all that the connection was made from | A pool sized by the cores, or a log named by the time, would be refused |
| Any variable that the module reads | A log level would refuse a database |

**`env_vars`.** A worker kept all its import values if a module only mentioned one of them; now an import must have read it. And one changed key brought the client's values for all of a dict, so tasks used the development database. Only changed items travel there now.

**It caused a bug.** Following weak references made the digest loop for ever on pint's registry, as it took an object with one holder to be met once.

**What is left.** What a method of the connection has set, such as `create_function`.

**Tests.** "attributes of a connection" to "iterators", and `test_env_vars_change_only_what_imports_make_of_them`, in `tests/runtime/test_task_state_modules.py`; the errors in `test_task_state_kinds.py`.
