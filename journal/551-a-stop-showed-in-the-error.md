# A stop on raise showed in the error's attributes

Subject: The tracer and breakpoints

**Found by** a model, testing 0.5.0 from outside. 0.4.0 passes. A parent that returned `vars(error)` had the session's id in its result.

**Cause.** So that one error stops once on its way up, each reader's copy noted the session in an attribute.

**Fix.** That is in a table by the error's id, for as long as the error lives.

**What is left,** by reading. An error of a native class that can have no subclass takes no weak reference, so it stops again in a reader that does not catch it.

**Test.** `test_a_stop_where_it_is_raised_leaves_no_trace_in_an_error`.
