# What the fixes since 0.5.0 cost

Subject: Speed and its measurement

No change since 0.5.0 was for speed, but several touch each task: the guard on files, the thread's seat for stacks, CPU sampling, and the flag for catches.
So 208998b0 and 9bc14737 were timed alternately, as release builds on 16 cores of an idle EPYC machine with 32.

The Kestrel run was `hopstep bench --nodes 16 --workers 1 --size short --steps-per-ms 6000 --closed --depth 96 --duration 30`, with 60 sessions.
All ten runs counted, with every answer and landing right. Empty tasks came from four `overhead_client.py` on four nodes of four slots, for 4 s. Launches are from `wide.py small_tasks`.

| five runs each | 0.5.0 | 9bc14737 | ratio of medians |
|---|---|---|---|
| Kestrel, tasks/s per core | 2,991; 3,886; 3,777; 3,343; 3,760 | 3,745; 3,861; 3,603; 3,036; 3,490 | 0.96 |
| Its job p99, ms | 79; 61; 63; 75; 64 | 64; 62; 67; 78; 69 | 1.04 |
| Its `into` p99, ms | 49.6; 29; 26; 36; 28 | 31; 29; 28; 27; 33 | 0.98 |
| Empty tasks, thousands a second | 153; 176; 149; 165; 185 | 164; 193; 156; 148; 166 | 0.99 |
| Launches, thousands a second | 109; 93; 164; 178; 168 | 134; 199; 167; 171; 159 | 1.02 |

Kestrel lost four pairs of five, so it may be a few percent slower. The runs differ by more than that. No change was timed alone.

**A wrong guess.** A launch with nothing changed now runs none of our Python, and a study had taken one client from 135,000 to 470,000 by skipping those hooks.
No gain shows. The checks still run, in Rust, and the launch has not been profiled.
