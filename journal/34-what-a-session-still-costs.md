# What a session still costs

Subject: Speed and its measurement

## Idle sessions

With the forks gone, the profile was led by `writev` and `epoll_wait`. Sixty sessions that did nothing used about 0.1 cores: each ticked every
125 ms, and pinged its gateway and its paused task's node every 250 ms. A guest to which nothing is owed now sleeps for half a second (3123e3b).

| wake-ups a second, 60 sessions with a stop each | in the sessions | in 4 nodes |
|---|---|---|
| no session | 16 | 254 |
| before | 1,299 | 1,113 |
| after, with the leaner acknowledgements of d1b59e9 | 794 | 749 |

I had expected a third as many. Each node that runs a session's work also pings it every 3 s, and that wakes the session for
several ticks. The CPU saved was within the noise of the busy host.

The 3 s after which a node is suspected are needed to try another route ([12](12-gateways-and-suspicion.md)). So they now count from the
first unanswered ping, and a silence is reported up to half a second later. A longer sleep would come too near the promised 5 s.

## Locals do not travel with the stop

A step's `locals` is a round trip of its own, about a quarter of its time. Sending them with the stop is easy for plain values. But
`stop.locals()` must raise `MachineLost` once the machine has gone, and must show what another thread has changed since. A copy that is
good for a few milliseconds would break both now and then, and would serve only a script that asks at once. It was not built.

## The rest

CPU beside the same run undebugged, in ms a second, at saturation on 12 cores. It is one pair of profiles, from the sixth second on.

| where | ms a second | what |
|---|---|---|
| debug workers | 114 | Flat: cold caches, page faults and thread switches. hopstep's own code is about a seventh. |
| nodes | about 100 | Messages. Looking at idle workers' rings is 18, and a slower `malloc` about 35. |
| sessions' threads | 61 | Waking for commands, answers and pings. |
| the engineers' programs and their clients | 33 | |

Each command to a worker wakes two of its threads. Waking only the control thread was tried, and not committed: a round cost the nodes
15.6 to 16.5 ms against 12.7 to 15.8, in four alternated pairs.

A doorbell of their own would spare the node the idle rings. It would save about 0.2% of the cores, for a second way to wake a node, and
was not built.

## Measuring it

On the shared host, three equal undebugged runs gave 53,370 to 72,791 tasks a second, as the cores' speed drifted. Their CPU time in task code
was 5.40 to 5.48 cores. `make sessions` prints both.

The last comparison, of 3f69c8f on 16 cores, is in `docs/benchmarks.md`. Job p99 at 70% was 19% higher with sessions, down from about double.
The host disturbed its saturation rounds, and there was no time to repeat them. Three earlier pairs of 9 s on 12 cores lost 5, 6 and 9% of their
time in task code. So 3% is not reached on a cluster this small.
[112](112-when-sessions-leave.md) has a later account, and what a session's end cost.
