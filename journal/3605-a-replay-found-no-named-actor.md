# A replay found no named actor

Subject: Records and copies

We followed the guides on a service with PostgreSQL and a named actor, under an engineer's own `oncall` credential. `hopstep debug --replay` stopped at `get_actor` with "Failed to look up actor", and never came to the error that it was to show. So it did for the service's own user.

**Cause.** A replay is a new client's job, and a client's default namespace is its own id.

**Fix.** A replay, and all that it launches, carries its original's client and user (`replay_of`). `get_actor` looks in the replay's own namespace, and then in the original's. Giving it only the original's, as a copy has, would put the actors that it names among production's, where they would be another user's.
In a namespace that the program names, another user's replay sees only the original's actors. The option is never stored, and costs a byte in a call that has process options.

The same walk showed two gaps in the guide's words, which it now has: a record stops where a task connects to a server, and a key belongs to its user.
An effect inside psycopg still stops in the library's frame, and `allow` goes on from there.

The test is `test_a_replay_on_call_finds_its_originals_actors_and_its_own`.
