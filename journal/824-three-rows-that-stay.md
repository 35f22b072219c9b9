# Three known issues that stay

Subject: The tracer and breakpoints

Each was looked at again, and no fix was built. Each keeps its row and its failing test.

## Timeouts under a breakpoint on Python 3.11

The idea was to measure an event's cost once on each machine, and refund exactly that. It needs the cost to be the same for each event, and it is not. These are nanoseconds of CPU for a turn of a loop with two line events, the best of five runs of 300,000 turns, on 0.5.0 and a busy host.

| the loop's body | plain | with a breakpoint that is never hit | added |
|---|---|---|---|
| One assignment | 22 | 192 | 170 |
| Twenty products, summed | 439 | 882 | 443 |
| A hash of 1,500 bytes | 2,404 | 2,611 | 207 |

Tracing slows every instruction, and not only each event. A refund of 170 would charge the second loop 712 for work of 439, and so cause false timeouts, which are worse than late ones. The [generous estimate](393-a-refund-in-proportion.md) stays.

## A dead debugger with no majority

The node hears neither the session nor most voters. It would hear just the same if it were cut off, while the others had evicted it, and the session had paused the task's retry. To resume would then run a second copy beside a paused task, as [a node's own timer once did](140-a-sessions-end-is-one-fact.md).
A refused connection does not tell the two apart, as a firewall gives one too. Nor does `max_retries=0` make it safe, as an ancestor can be retried.

## A debugged script that chooses another cluster

The debugger could start the script again on the cluster that its `init` names. But all that the script did before `init` would happen twice, which is worse than an error that comes before any task and names the option. [The other ways](554-what-stays-open-in-values.md) are as they were.
