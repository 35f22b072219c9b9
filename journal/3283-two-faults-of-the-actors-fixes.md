# Two faults that the actors' fixes made

Subject: Actors and resources

**Found** by a model tester, in the fixes of 3258 and 3261.

**A shared `decimal` context.** Every thread and async call got the constructor's very object, so one call's rounding changed another's. Each now gets a copy.

**A method ran on for a minute.** A threaded actor's interrupt reached only the main thread, and the exit, which had been cut off after 5 s, now waited for the pool. Its running methods are interrupted too.

**Tests.** `test_calls_that_overlap_have_decimal_contexts_of_their_own`, `test_its_end_interrupts_the_methods_on_its_threads`.
