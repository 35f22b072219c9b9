# An error of psycopg2 lost its `pgcode`

Subject: Pickles, errors and a script's values

**Found by** a model that tested the client with ordinary programs. After `get`, `pgcode` and `pgerror` were `None`, so a retry on `40001` never fired.

**Cause.** They are native fields. psycopg2's own pickle leaves them out once the error's `__dict__` exists, and our `vars` made it.

**Fix.** Both go as the pickle's state, and are given to the copy that is a `TaskError`. `diag` still stays behind, as it does in any pickle.

**A wrong turn.** Another model's subclass had a `__setstate__` of its own, which failed on that state, so `except` no longer caught it. Such a class is now given neither field.

**Later.** An error inside another, such as SQLAlchemy's `orig`, still went by its own pickle. So the pickler now adds the fields, wherever it meets such an error.

**Tests.** `test_an_error_keeps_its_code` and `test_an_error_with_its_own_state_keeps_its_class`.
