# Listings printed secrets that a repr hides

Subject: Operating and security

**Found by** a model, testing 0.5.0 from outside. Four calls had a password as their argument: in a `repr=False` field, a `SecretStr`, a SQLAlchemy URL and a subclass of `str`. `jobs` and `failures` each printed all four. They now print none.

**Cause.** A node has only the pickle, and runs no user code. It showed any object's state, which holds just what a `repr` leaves out.
The tracer had the same fault, which the script did not show: a stop's `args`, the candidates of `into` and a launch's variables had every stored field without a leading underscore.

| option | verdict |
|---|---|
| Hide known secret types, or fields with names like `password` | Not built. It is a guess, and misses any class of the user's own. |
| Send a real `repr` with each launch | Not built. Production would run user code at every launch, for a listing that is rarely read. |
| Have a worker unpickle and show it when asked | Not built. A listing would then run user code, and could hang or import. |
| **A list of the types that hide nothing** | Chosen. A type that is missing from it loses detail, and leaks nothing. Only the exact type counts, as a subclass can have its own `repr`. |

All text from a pickle comes from `hopstep_pickled::summary` or `arguments`, which share one walk.

**The tracer shows more.** Fifty candidates that all read `<Leg object>` cannot be told apart. It has the class, so it shows the fields that a generated `repr` would show (`tracer/src/inspect/reprs.rs`). Two simpler rules would leak, and each has a test:

- The class's own fields are not its `repr`'s. A subclass with `repr=False` inherits its parent's, and hides all that it adds. So the names come from the generated code.
- A function's name does not show that it was generated, as `functools.wraps` copies it. Its code's name does.

**Cost.** `jobs` and `failures` show `<Order object>` for a dataclass that hides nothing, as its pickle does not say so. `replay` shows its fields.

**Tests.** `tests/debugger/test_hidden_values.py`, and `any_other_object_shows_only_its_type` in `crates/pickled`.
