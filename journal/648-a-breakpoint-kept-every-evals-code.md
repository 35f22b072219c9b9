# A breakpoint kept the code of every `eval`

Subject: The tracer and breakpoints

**Found by** a model, testing from outside; 0.4.0 has it too. Beside any breakpoint, a task grew by about 600 bytes for each `eval` of a string.

**Cause.** The tracer files each code object that it has searched by its address, and holds it so that the address is not used again.

**Fix.** Whenever that table has doubled, it drops the code that has no breakpoint and no other holder. A weak reference for each would cost more than the search saves.

**Test.** `test_a_breakpoint_does_not_keep_the_code_of_every_eval`.
