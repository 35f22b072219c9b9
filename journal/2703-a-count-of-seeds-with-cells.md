# A count of seeds, with cells

Subject: Adoption and second copies

**2 of 100,000 seeds broke a rule at caff2a3e, against 7 at e6ce7673.** The ranges are those of [2531](2531-a-count-of-seeds.md).
Three of its seeds [were mended](2581-three-seeds-and-a-subprocess.md). The other four pass as their runs have drifted, so their causes still stand. Counts so small show no trend.

| seed | rule | the end of its replay |
|---|---|---|
| 4041001312 | Other timeouts fire as usual | Three tasks are told every 100 ms that an ancestor is paused, and one's timeout has not fired |
| 10041007566 | The same | A copy is kept still beside a stop, and a timeout has not fired a second later |

Neither is traced further. Both resemble listed rows: a child's timeout that stops below a paused task, and timeouts that stop after a retry.

## A larger count

That count was a low draw. At c2f59661, 17 of 300,000 more broke: 60,000 from each of 2,042, 3,042, 4,042, 5,042 and 10,042 million. Another 40,000, from 42 million at caff2a3e, broke none.
So it is **19 of 440,000,** or 4 in 100,000. One more range, from 1,042 million, was cut off after a minute with no result, and was not tried again. None of these is traced.

| rule | seeds |
|---|---|
| A pause makes no wait time out | 2042048048, 5042008574, 5042029113, 10042012767 |
| Other timeouts fire as usual | 3042007507, 3042028120, 3042053117 |
| A paused task's copy stands still | 2042002801, 3042052350 |
| An ancestor's timeout stays stopped | 4042000022, 10042019546 |
| Nothing leaks: a node keeps a timer | 3042032835, 3042057921 |
| A pause decides no race; it makes no deadline pass | 10042032428; 10042007069 |
| A step ends within 5 s; it fails only for a reason | 3042054368; 4042056534 |

`known_seeds_still_break_a_rule` has one for each rule. None was found for "never duplicated", whose last seed was the oracle's own mistake.
