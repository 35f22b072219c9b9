# A child read the import's value of a global that the client had set

Subject: Module state

**Found by** a model that tested the debugger's front ends. The client set `RATE = 6`. Its task set `RATE = 77` and launched a child, which computed with the import's 1, with no error.

**Cause.** A task that assigns a place before it reads it has no use for the client's value, so that was no conflict. But the child's read was counted as coming after the parent's write, though it is in another process.

**Fix.** The walk notes where children are launched. If a child reads the place and does not assign it itself, the client's setting is a conflict, and the task gets `StateError`.

**Tests.** The cases for children in `tests/runtime/state_changes.txt`.
