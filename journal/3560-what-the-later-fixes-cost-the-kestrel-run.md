# What the later fixes cost the Kestrel run

Subject: Speed and its measurement

Entries 3550 to 3909 changed more designs. Release builds of c717e058 and 9277ce75 ran in turn, three times each, as in [3160](3160-what-the-fixes-cost-the-kestrel-run.md) but with `--seed 52`.

| | c717e058 | 9277ce75 |
|---|---|---|
| checked tasks/s per core, each run | 3,465, 3,207, 3,490 | 2,847, 3,075, 3,006 |
| CPU in task code | 57.8 to 58.3% | 52.0 to 53.5% |
| job p99, ms | 82, 83, 74 | 93, 90, 90 |
| `into` p50, ms | 9.8, 10.3, 9.8 | 15.8, 16.4, 17.0 |
| `into` p99, ms | 26, 26, 23 | 37, 49, 39 |
| `follow` p99, ms | 25, 32, 23 | 30, 36, 32 |
| runs that count, with every answer right | 3 | 3 |

The median is 13% lower, where 3160 had 11%. A step's median time has gone from 1.3 to 1.7 times the release's, and one run's p99 was just inside its limit of 50 ms.

Neither is traced. The optimiser's profile is still c717e058's. For steps, the new suspect is the work by which a marked task's effects are noted for [adoption](3700-adopting-only-what-is-known-to-be-harmless.md).
