# An upgrade failed jobs with actors

Subject: Saved jobs and their store

**Found by** a model tester. After the upgrade from 0.7.0, every unfinished job that used an actor's class from a module stored `StateError`, and no retry could save it.

**Cause.** A job names a module's class with its metaclass and bases, to tell whether the worker's is the same. Actors' classes had since been given a metaclass. A pickled `ActorPool` likewise lacked a new attribute. No archive of an old release had a job with an actor, so no test saw either.

**Fix.** The old name is accepted for such a class, and the pool's attribute has a default.

**Test.** `test_unfinished_jobs_have_the_module_state_that_their_release_gave_them`, with a new archive that 0.7.0 recorded. Its jobs use an actor, a pool and a queue.
