# A pause kept its function's turn

Subject: Memory

From three quarters of a node's memory, a call starts only if no other call of its function waits there. A model tester caught one call on such a node. Its parent waited for the whole pause, so all 80 other production jobs of that function did too. In a marked job, the siblings that were held back missed their deadlines during the pause.

A waiter that is paused, or waits for a pause, no longer keeps the turn. The node counts those at its look at deferred tasks, every 40 ms, so a plain task pays nothing.

My first version stopped there. But the turn was also what kept a breakpoint in a wide job from filling a nearly full node with paused processes, and production would have been ended for that memory. So from seven eighths, marked work still waits behind the pause. It is then held, so its timeouts and its callers' stop.

A second draft forgot the count whenever a call of that function ended. That would have let production through at one call every 40 ms.

The test is `a_pause_on_a_full_node_does_not_keep_its_functions_turn`.
