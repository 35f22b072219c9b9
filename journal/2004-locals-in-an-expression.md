# `locals()` in an expression

Subject: Looking at values

**Found by** a model: `p locals()` showed the globals and built-ins too.

**Cause.** An expression has all its names in one dict, so that a generator expression sees the frame's variables.

**Fix.** Unless the frame has that name, `locals` gives a copy of the frame's own. `dir()` and `vars()` with no argument, and `locals()` in a statement, still list all.

**Test.** `test_locals_in_an_expression_has_only_the_frames_variables`.

## It brought a bug

Another model found that inside a comprehension or a lambda, `locals()` gave the frame's variables and not that scope's, as the stand-in did not know its caller.

The stand-in is gone. An expression with the word `locals` now runs as the body of a lambda, whose parameters are the frame's variables and the prompt's names that it mentions. So Python itself answers, and each version's rule for comprehensions holds. A variable whose name is no identifier is left out.
A stand-in that reads its caller's frame was rejected on reading, as from 3.12 a list comprehension has no frame.

The tests are in `test_locals_in_expressions.py`, which compares each expression with the same one in a real function. The cases with an inner scope, `:=` or a prompt's name fail without the fix.
