# A count of seeds, with cells

**2 of 100,000 seeds broke a rule at caff2a3e, against 7 at e6ce7673.** The ranges are those of [2531](2531-a-count-of-seeds.md).
Three of its seeds [were mended](2581-three-seeds-and-a-subprocess.md). The other four pass as their runs have drifted, so their causes still stand. Counts so small show no trend.

| seed | rule | the end of its replay |
|---|---|---|
| 4041001312 | Other timeouts fire as usual | Three tasks are told every 100 ms that an ancestor is paused, and one's timeout has not fired |
| 10041007566 | The same | A copy is kept still beside a stop, and a timeout has not fired a second later |

Neither is traced further. Both resemble listed rows: a child's timeout that stops below a paused task, and timeouts that stop after a retry.
