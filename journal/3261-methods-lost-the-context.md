# An async actor's methods lost the context

Subject: Actors and resources

**Found** by a model tester. One `async def` in a class made its other methods round 2.665 to 2.66, against the client's setting and the constructor's.

**Cause.** Calls were started in the empty context of the thread that fetches them. A threaded actor's pool had the same fault.

**Fix.** Both begin with the context that the constructor left.

**Test.** `test_its_methods_have_the_constructors_context`.
