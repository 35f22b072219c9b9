# `locals()` in an expression

**Found by** a model: `p locals()` showed the globals and built-ins too.

**Cause.** An expression has all its names in one dict, so that a generator expression sees the frame's variables.

**Fix.** Unless the frame has that name, `locals` gives a copy of the frame's own. `dir()` and `vars()` with no argument, and `locals()` in a statement, still list all.

**Test.** `test_locals_in_an_expression_has_only_the_frames_variables`.

**It brought a bug,** which another model found and which is open. Inside a comprehension, `locals()` gives the frame's variables too: `test_locals_in_a_comprehension_has_its_variable`.
