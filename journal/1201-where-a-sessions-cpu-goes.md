# Where a session's CPU goes

Subject: Speed and its measurement

**Problem.** [Priorities do not hide a session's cost](1200-starts-on-spare-time.md), so only less CPU helps.

## The account

One engineer with a pandas checkout played Kestrel's round on six idle nodes, in a release build of ee90e72a. The host was busy. Times are CPU, in ms.

| for one round | workers | fork servers | nodes | the client and its session |
|---|---|---|---|---|
| in a new session, with its end | 152 to 164 | 31 to 33 | about 25 | 22 |
| in a warm session | 7.0 | 0 | 5.5 more than undebugged | 9.0 |
| undebugged, warm | 3.2 | 0 | | 3.3 |

A new session has about four workers, of 2,300 page faults each. A profiler that read the thread's clock at each Python call split a worker as follows. It inflates Python's parts.

| part | ms |
|---|---|
| the fork, two thirds of it copying page tables | 7 |
| hooks after the fork, the ring, the code, seeds and settings | 7 |
| importing the checkout, of which the client's module state is 5 and its own `Series` 2.3 | 18 |
| the clock, parsing the breakpoint's file, and the first task | 5 |
| exit handlers and finalisers | 4 |

Freeing the memory comes on top, and no profile of the process sees it. Page faults are a third of all samples.

## Options, each alone

| option | gain | verdict |
|---|---|---|
| The server puts its full blocks of heap on huge pages | Workers 161 and 164 ms to 148 and 146, and servers 33 and 32 to 27 and 22, in alternate runs of 20 sessions: 12% | Committed |
| The tracer reads Python's version once. PyO3 prints and parses it at each call, and we asked for each variable shown | It was 5% of a warm debug worker's samples. Not timed afterwards | Committed |
| A command wakes only the worker's control thread | Production's p99 -10% (-17 to -2) against -11% (-16 to -5), at six times the pace | No gain, as in [34](34-what-a-session-still-costs.md). It is among [the switches](1200-switches.patch) |
| Parse the breakpoint's file in one worker only | 4% of a start at most, by the profile | Not built. A breakpoint may slide into any function of its file |
| Keep workers that have run no task | A round needs four, and a session starts 4.2 ([1111](1111-what-a-session-starts.md)): 5% at most | Not built |
| Keep a fork server that has imported the checkout | 40% at most, on nodes that the last session used, and only until the next edit | Not built. Workers would share what the import made, such as a connection, and one client's state would reach the next |
| Keep used workers for the same client's next session | Nearly all, for a notebook. Nothing for a script, whose every run is a new client | Not built. `benchmarks/sessions.py` opens its new sessions from old clients, so it would no longer have measured a cold start |

The huge pages were timed with a prototype in Python, which collapsed 26 of the server's 60 MB. [1111](1111-what-a-session-starts.md) saw the same in a bare fork, and passed it over. Production's workers of such a server gain too. A server with no library is left alone, and so is a block of which over an eighth is not in memory.

## The benchmark

**Its turns are back.** c0faf3bf had cut them from 50 to 36, and from 25 to 12 at saturation. That made "yes" harder to earn. But "no" and "too noisy" each need an interval to exclude something, and intervals were 1.2 and 1.5 times as wide. So it had lost strictness.

**A wrong guess.** At a slice's end every engineer finishes a round at once, and I expected that burst to set the slice's p99. With the burst put off by 100 ms, commands cost -11% in place of -9%, and the undebugged series -4% (-7 to 0). The benchmark was left as it is.

**Commands can cost less than nothing.** Those negative figures are from a trial with a shorter warm-up than the benchmark's, and a load of 28,000 tasks a second. The baseline runs the same jobs undebugged. Those spread over all nodes, and were probably still forking workers, while a session keeps to its four.
