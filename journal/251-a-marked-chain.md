# A marked chain's memory

Subject: The marker, steps and `follow`

**Problem.** A marker lists all its task's ancestors. Within a node they were shared, but each marker that came from another node was decoded into a list of its own. So a chain's memory was quadratic in its depth.

| option | verdict |
|---|---|
| Keep only the outermost and the nearest ancestors | Backtraces would have gaps, and a retry in a gap could start a second copy of a paused task. Not built. |
| Send only what the receiver lacks | Needs state for each channel, and a way back after a lost one. Not built. |
| Seal distant ancestors in segments of 32, which a process holds once | Chosen. |

A segment keeps its encoding, and is looked up by it. So a known one costs a hash and a comparison, and sending one costs a copy.

`benchmarks/large.py marked_chain`, over 4 nodes, one run each of the development build:

| depth | before | now | unmarked |
|---|---|---|---|
| 300 | 67 MiB, 1.5 s of CPU | | |
| 1,500 | 503 MiB, 7.6 s | 126 MiB, 5.4 s | 86 MiB, 3.6 s |
| 3,000 | | 211 MiB, 9.7 s | 137 MiB, 6.4 s |
| 9,000 | | 553 MiB, 40.8 s | 326 MiB, 19.5 s |

The bytes on the wire are still quadratic, and depth is limited to 10,000.
