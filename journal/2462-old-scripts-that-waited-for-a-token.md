# Five old scripts, and a ring that did not hang

Subject: Restarts, backups and recovery

This entry is model-made. Five scripts from outside checks of 0.4.0's store failed on 0.6.0 with no second value, and nobody had confirmed why. Each was run on 0.7.0, with no witness.

| what the script does | what it was | then |
|---|---|---|
| A founder comes back with an empty disk after a power cut, in two scripts | Saving waits for the token, as every voter had stopped and one has no store | With the token, every key has its first value |
| One voter of a stopped cluster is replaced by an old copy | The same wait | The same |
| A stale voter boots first after the votes have moved | It could not set its scene: it expects a restarted node to stay without a vote, but the next drain hands one back to it | With those nodes kept down until all had drained, it passes with no token |
| The same by drains | It once did not settle | It passed 14 of 14 runs, so that is not traced |

So none showed a bug.

**The [ring of two saved jobs](896-what-the-tests-wait-for.md)** passed 150 more runs of its test, at ten processes to a core. Its one failure is still not traced, and stays listed.
