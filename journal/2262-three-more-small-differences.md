# A second cancel of a user, `tempdir` and a wrapped error's code (open)

Subject: Checks from outside, and users' trials

**Found by** models, as an operator and with ordinary programs. No fix was built, and each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| A second `cancel --user` says "has no running job", while the first attempt lives under a frozen, evicted node. It exits with 1 | A sweep asks for evicted nodes only by the jobs that it has just ended | `test_a_users_second_cancel_names_a_frozen_node` |
| `tempfile.tempdir = folder` reaches no task, though the manual said that such assignments travel | `tempfile` is on the list of modules that are each process's own | `test_a_task_has_the_scripts_tempdir` |
| SQLAlchemy's `error.orig.pgcode` is `None` after `get`, so a retry on `40001` never fires | [2058](2058-an-error-lost-its-pgcode.md) gives the fields only to an error and its causes | `test_an_error_inside_sqlalchemys_keeps_its_code` |

`tempfile` sets `tempdir` itself at its first use. By reading, to send it would give every node the client's folder, which it may lack.
