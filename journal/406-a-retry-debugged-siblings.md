# A retry debugged the siblings of a caught task

Subject: Attach, catch and a session's life

**Found by** a model, testing 0.4.0 from outside. A catch took one of four siblings with arguments of 5 KB. Their parent crashed, and the retry's other three stopped too.

**Cause.** A launch stands for the caught task if it has its place or its digest. Past 4 KiB the digest was of the function's name alone.

**Fix.** A large call's digest covers its bytes. Looking for the same mistake found another: a digest leaves out refs, so siblings that differ only in their refs' values were all debugged too. A launch that is known to repeat a sibling no longer counts.

**Cost.** A marked launch hashes all of its arguments.

**Test.** `test_a_retry_does_not_debug_the_siblings_of_a_caught_task` in `tests/debugger/test_catch_bounds.py`. Both cases fail on 0.4.0.
