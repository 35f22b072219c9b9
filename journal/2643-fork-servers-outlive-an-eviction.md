# Fork servers outlive an eviction

Subject: Scale

**Problem.** A node that has been evicted joins again as a new image of its process, and that ended its fork servers. So a zone that came back imported every library again on every node, just as work returned to it.

I expected to have to make servers outlive a client too. They already did: a server belongs to a set of variables and libraries, and any version that names those libraries may use it. A new version's own modules are imported by its own workers.
A deploy that changes `env_vars` still gets a new server, and imports again.

| option | verdict |
|---|---|
| Join again with no `exec` | Every thread, socket and lock of the old life would have to be ended by hand, and one that was missed could act for a dead peer. Not built. |
| Remember the libraries, and import them again while joining | Simple, but still a second of each core for pandas. Not built. |
| Keep idle workers too | Each has ids from the old life, and a ring that the new image knows nothing of. A fork costs about 9 ms. Not built. |
| **Leave the servers' sockets open across the `exec`** | Chosen. The pid stays the same, so they stay its children. |

The old image has each server kill all that is below it, and waits for its word. One that does not answer in half a second is killed, which kills its workers. So an old attempt never runs on, as before.
A memory file describes the servers, and what the node has learned of each version. The new image ends them if its release, Python, folders or cluster differ.

Two things that a server was given at its start had died with the old image. Its output went to a pipe with no reader, so it is sent a new one. Its workers find the fence by an address, so the new image listens at the same.

**Measured** by the test, which counts a library's imports: none after a deploy, and none after an eviction.

**Test.** `tests/runtime/test_warmth.py`.
