# Under a debugger, `init` and `shutdown` were not the real ones

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0 from outside. A launch with `BOOKING_DB=staging` booked to production. After `os.chdir` tasks read another rate file.
`init(num_cpus=1)` was ignored, and `init("local")` ran on the shared cluster. `shutdown()` did nothing, so abandoned work ran on and the next `init` kept the last one's `env_vars`.

**Cause.** A script stops on its first statement, so it needs a cluster and a connection before its `init`. The debugger started the cluster, in its own folder and
environment, and `init` and `shutdown` only set a flag.

| option | verdict |
|---|---|
| Move the session to whichever cluster `init` chooses | A session's id, its lease and its channel to the script all belong to one cluster. A `next` over `init()` would have to outlive them. Not tried. |
| Start the node again in place, with the script's surroundings | The step over `init()` would race the 3 s in which a silent machine counts as lost. |
| Send the folder and variables as a `runtime_env` | It cannot remove a variable, and the number of slots is fixed in the membership. |
| A second client for the script's own work | Marks, holds and the script's stops are in the client's runtime, so they would be in the wrong one. |
| **The debugger's node has no slots, and `init` starts a node that joins it** | Chosen. That node is the script's child, as it is undebugged, so it inherits all: limits and affinity too. Two nodes have one voter, so it can come and go. |

The connection stays. Each `init` borrows it for a new link, so refs and settings end with their `shutdown`, which abandons the work and ends the node.
`$HOPSTEP_CLUSTER` is no longer set for a script that has none, so its subprocesses get clusters of their own, as they would.

**A surprise.** No slots is how the membership says that a node drains, and such a node hands over its vote and leaves. The debugger's node has a name that no other can have,
and that exempts it. `nodes()` leaves it out.

**Cost.** One more node to start. The values of refs that were alive at a `shutdown` stay in the script's memory until it ends. A `replay` needs the script's node, so it must come before `shutdown`.

**Still open.** A script that asks for another cluster than the debugger's gets an error that says how to start the debugger. The store is on the debugger's node, so a
job's key outlives `shutdown`. Both are in `tests/known_issues/test_known_front.py`.

**Tests.** `tests/front/test_same_when_debugged.py` runs scripts both ways, and compares.
