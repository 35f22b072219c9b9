# A call's threads lost its labels

Subject: Actors and resources

**Found by** a model tester. What a method launched from a thread pool had none of the call's labels.

**Cause.** The current call is a context variable, which threads do not inherit. A thread was tied only to the actor's life.

**Fix.** A thread or an executor's job works for the call that started it, until that method ends. It then is the actor's own, so a thread that the first call happens to start does not keep that caller's labels and logs for ever.

**Test.** `test_a_calls_threads_have_its_labels`.
