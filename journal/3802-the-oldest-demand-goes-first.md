# The oldest demand goes first

Subject: Actors and resources

**Found by** a model tester. A GPU task was passed between two busy nodes every 100 ms, and came last at each, for as long as another client's stream lasted. And by reading: a task that wants four GPUs waits for ever behind a stream that wants one.

**Equal demands.** A task that wants resources now carries its age, and waiters are ranked by their launch. The tester's task ran after 1.3 s, behind queues of 1 s. Having it stop moving after some tries was rejected, as it could then stay behind an actor while another node is free.

**Large demands.** What comes free must be kept for one, and that can deadlock.

| option | why not |
|---|---|
| Strict order | A parent holds one GPU and waits for a child that wants one. A demand for all of them comes between, and nothing ends. An actor that holds one does the same |
| Keep it unless a holder waits, or is an actor | A holder can poll, or wait on a file, which the node does not see |
| Keep it for a fixed time | Small tasks that last longer starve it still |

So it is kept unless such a holder is in the way, and only for the first half of each doubling of the demand's age: from 1 to 1.5 s, 2 to 3 s, 4 to 6 s and so on. By that reckoning it starts within about four times the length of the small tasks, and any deadlock ends by itself. The cost is that devices can stand idle for up to 42% of the time while a long task holds the last one. Only a demand that a later, smaller one has passed does this, and none of low priority.

A model tester found two gaps in the first form. A demand for a GPU and a licence did not count as passed by tasks that wanted one of them, and any holder in a `get` counted as in the way. Now one is in the way only if a deeper task of its job waits for resources here.

**Tests.** Five scenes in `sim/src/scenes/widths.rs`.
