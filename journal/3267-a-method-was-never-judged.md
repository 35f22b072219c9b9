# A method's writes were never judged

Subject: Actors and resources

**Found** by a model tester. A method wrote a file, said "saved", and the file never changed. Inserts on a connection that differed from the client's were rolled back. Rows beside `__file__` went to a node's cache.

**Cause.** Each of these is judged as a task ends, and raises `StateError` there. An actor's task never ends.

**Fix.** The same judgement follows the constructor and each call. With overlapping calls the error can go to another call than the one that wrote.

**Test.** `test_a_method_never_says_that_it_saved_what_went_to_a_scratch_file`.
