# An error lost its assigned fields

Subject: Pickles, errors and a script's values

**Found by** a model that tested how errors travel. An `OSError` whose constructor assigned `errno` and `filename` arrived with `None` for both. So did a `lineno` and a `name`. 0.5.0 has it, and so has plain pickle.

**Cause.** An error was made again from its built-in base's arguments, its dict and its slots. Those fields are in none of them.

**Fix.** Every field of the built-in bases travels if it is a text, a number or a path. `None` does not, as an unset `filename` prints differently from one that is `None`.
An `AttributeError`'s `obj` can be anything, so it still stays behind unless it is as plain.

**Test.** `test_an_error_keeps_built_in_fields_that_were_assigned`, whose four cases failed without the fix.
