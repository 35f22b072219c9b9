# An unbound variable showed the global of its name

Subject: Looking at values

**Found** by a model that tested da515c39, as a lead.

**Cause.** An expression looked in the bound variables, and then in the globals.

**Fix.** A function's variable hides the global even while it is unbound. From Python 3.12 a comprehension's variable is listed as its function's, and hides nothing. A first version spared only the globals that the function itself loads, and so refused `p rate` after `[rate for rate in rates]`.

**Test.** `test_an_unbound_variable_is_not_the_global_of_its_name`.
