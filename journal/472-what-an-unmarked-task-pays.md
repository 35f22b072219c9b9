# What an unmarked task pays

Subject: Speed and its measurement

With no session, empty tasks are 5 to 8% slower to answer than in the build with no debugger ([figures](3100-the-manuals-figures-of-earlier-builds.md#with-no-session)). The question was whether some debugger code on their path could be removed.

The 17% that one run had shown for 0.4.0, on a tree of 0.1 ms tasks, was not run again. In 96 rounds of the Kestrel run's short tasks, 0.4.0's p99 cost 1.6% (-1.6 to +4.9).

One run of `make instructions` at 81b1759, on a busy host, gave 76,088 instructions for a task without the debugger and 78,404 with it. The two profiles were then compared function by function.

| of the 2,316 more | instructions |
|---|---|
| Functions that are the debugger's own, mostly the digest of an unmarked launch in `agent/src/siblings.rs` | 297 |
| `memcpy`, presumably of records that have a field for the debugger | 307 |
| The rest: many functions, some of which gain what others lose, as the two builds inline differently | about 1,700 |

So there is no one cause. Removing the digest would gain 0.4%, and a retry could no longer tell which of its launches a paused task was. Nothing was changed, and the promise stays in the known issues.
A cost of 2.4% in throughput becomes more than that in latency at 70% of saturation, which may be all that the 5 to 8% is. That was not tested.
