# A condition in a generator expression stopped its task falsely

Subject: The tracer and breakpoints

**Found by** a model, testing 0.5.0 from outside. 0.4.0 has it. A breakpoint on the body's line, with a condition on its variable, first stopped on the statement's first line with `bad_condition`.

**Cause.** A line with no instructions of the function's is moved to its statement's start. The expression's code has that line too, so there were two sites.

**Fix.** The function has no site for a line that only its lambdas and generator expressions have.

A line that both have, as `key=lambda row: row.km,` is, still stops in both: it may be meant for either.

**Test.** `test_a_condition_inside_a_statements_expression_has_its_variables`.
