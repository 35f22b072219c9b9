# Pauses beside a suspended debugger

Subject: Attach, catch and a session's life

Only the session counts pauses against the limit of 1,000, and each pause frees a slot for the next task. A model tester suspended the debugger for 12 s beside one temporary breakpoint, and 1,500 tasks paused, each in a process on a shared node.

A node cannot let a pause go by itself, as the engineer may want that very one. So it starts no more of a session's tasks while it has 32 of its pauses and the session has left a message unanswered for 0.5 s. Those tasks wait as they do on a node with no lease, with their timers stopped.

This bounds each node, and not the sum: on a large cluster a silent session can still pass 1,000. The test is `a_silent_session_with_many_pauses_gets_no_more_tasks_started`.
