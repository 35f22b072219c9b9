# An attach still walks down the tree

Subject: Attach, catch and a session's life

An attach sends the marker down the job's tree, and then asks every node for tasks whose parents have ended. As it ends in a
broadcast anyway, the plan was to put the parent's id in `Run` and drop the walk. That was weighed by reading, and **not built**.

| what needs the walk | with a broadcast and the parent's id |
|---|---|
| A launch below a retry names all of its ancestors to the session, and a task whose parent has ended holds all of their timers. | A node would know one ancestor. The session could assemble the rest, and send it back in a second broadcast. |
| A `Run` that is on its way as the attach passes is followed by its marker, on the same channel. | It arrives unmarked at a node that has already answered. Its owner must send the marker after it, which is the walk again. |
| A catch takes a task only once the marker has come down to it. That shows that every ancestor's owner knows. | The session would have to work that out from all the answers. |

So the broadcast would add a round, and eight bytes to every unmarked task, and remove little. The walk costs one message for each
running task of the job, and one hop of latency for each level.
