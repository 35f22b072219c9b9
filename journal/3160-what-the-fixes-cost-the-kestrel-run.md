# What the fixes cost the Kestrel run

Subject: Speed and its measurement

Entries 3150 to 3508 changed several designs. Release builds of c717e058 and 3e623719 ran in turn, five times each, on a 32-core AMD EPYC that ran nothing else:

```sh
taskset -c 0-15 hopstep bench --nodes 16 --workers 1 --size short --steps-per-ms 6000 --closed --depth 96 --seed 41 --duration 12
```

| | c717e058 | 3e623719 |
|---|---|---|
| checked tasks/s per core, each run | 3,252, 3,642, 3,724, 3,155, 3,894 | 3,242, 3,291, 3,499, 3,208, 3,098 |
| the median | 3,642 | 3,242 |
| CPU in task code | 55.7 to 58.3% | 50.1 to 55.3% |
| job p99, ms | 74 (67 to 84) | 80 (75 to 96) |
| `into` p50, ms | 9.6 (8.7 to 11.0) | 12.8 (12.3 to 14.5) |
| `into` p99, ms | 24 (20 to 25) | 30 (26 to 44) |
| `follow` p99, ms | 24 (21 to 34) | 30 (27 to 40) |
| new processes | 527 to 536 | 568 to 583 |
| runs that count, with every answer right | 5 | 5 |

The median is 11% lower, though within the older build's range. The share of CPU in task code and a step's median time are worse in every pair, so there is a real cost.

It is not traced. The optimiser's profile is c717e058's, and no longer matches many functions, which may be much of it. Train it again before looking further. The other suspects are the handshake before a marked task reads its arguments, marked work that now moves between nodes and so needs more processes, and the checks at a task's end.

Actors' calls, saved jobs and the voters' digests were not timed.
