# What recording costs in a release build

Subject: Speed and its measurement

**Problem.** Recording every job may cost 5% of the tasks a second per core, and one job in 100 under 1%. The only figures were from a build without LTO or a profile.

Fifteen rounds of the release wheel of e7187718, on two cores of a very busy host. Each round had a new seed and another order. Every answer was right.

`hopstep bench --closed --sessions 0 --size short --nodes 2 --workers 1 --duration 5 --steps-per-ms 6030 --record SHARE`

| jobs recorded | tasks/s per core, median and range | mean cost within a round, with its 95% interval | the same, by share of CPU in task code |
|---|---|---|---|
| none | 2,895 (2,197 to 3,578) | | |
| one in 100 | 2,896 (2,465 to 3,373) | 1.8% (-4.3 to 7.8) | 0.6% (-2.9 to 4.1) |
| all | 2,792 (2,231 to 3,158) | 6.9% (3.4 to 10.3) | 5.4% (2.0 to 8.8) |

**Neither aim is shown, and the first may be missed** for short tasks. Typical ones were not run, and where the time goes was not traced.
