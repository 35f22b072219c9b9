# Code that reads all of a module's names was refused

Subject: Module state

**Found by** a model, testing from outside. All worked on 0.4.0. A task raised "the client has changed ..." if it used Django's settings, called Flask's `from_object("config")`, was the first to run `from consts import *`, or used freezegun.

**Cause.** A changed global that no task's code mentions stays at home, and reading it raises. These read every name. Django itself changes `DATABASES` in the client, as it fills in defaults.

**Fix.**

- The changed upper-case globals of Django's settings module travel if code in reach mentions Django. So do those of a module that is named by code which calls `from_object`.
- `import *`, and a library's function that calls `dir`, get a stand-in, which raises where it is used.

| option | verdict |
|---|---|
| Give a library the import's value | A client that had switched `DATABASES` to its test database would have its tasks use the real one |
| Only the stand-in | Django uses `DATABASES` for the first query |
| Send every changed global | Unread secrets and large buffers would go with each state |

**Cost.** `DATABASES` goes to the nodes and into saved jobs, with any password in it.

**It caused one**, which a model found: code that chose among `inspect.getmembers` by `isinstance` passed the stand-in by in silence. A library's stand-in now raises for that too, so such code is still refused.

**Tests.** `test_tasks_use_a_library_as_plain_calls_do`, "task that is the first to import all of a module's names" and "contents that a library has listed".

**What is left.** `type(it) is list` cannot be made to raise, so such a choice still passes the stand-in by. To raise as the module is listed would refuse freezegun again. It is in `tests/known_issues/test_known_state.py`.
