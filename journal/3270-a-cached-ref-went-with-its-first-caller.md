# A cached ref was lost with its first caller

Subject: Actors and resources

**Found** by a model tester. A script warmed a cache actor and exited with 0. Everybody then waited a minute, and got `ObjectLostError` for good.

**Cause.** The script had inherited the unfinished task, so the value was withheld until its receipt. A client that closes gave up only the titles that it had asked for.

**Fix.** It gives up those of an actor's tasks too.

**Left.** The same loss if the first caller is killed, or its node. That needs an heir that never passes the ref on.

**Test.** `test_its_ref_outlives_the_first_client_that_had_it`.
