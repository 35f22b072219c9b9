# A detached actor's will lacked its values

Subject: Actors and resources

**Found** by model testers. A deploy script made a detached actor from a `put` and exited, and the actor never existed. One with refs inside an argument died with the oldest node, and kept that node from draining.

**Cause.** The oldest node only began to fetch the arguments, and a will held only those at the top level. The rest were loans in that node's name.

**Fix.** The maker sends every value that it has of the refs that the call leads to, and wills hold them, up to one message's size. The instance's node fetches them as it begins, so a drain need not wait for those loans. A ref with no value yet is lent in its client's name.

**Cost.** Those values are on three more nodes for the actor's life, and `remote()` waits for the copies.

**Left.** A ref inside an argument that has no value when the actor is made still needs its client.

**Tests.** `tests/runtime/test_detached_arguments.py`.
