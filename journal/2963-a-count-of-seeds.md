# A count of seeds, after the nineteen

Subject: Adoption and second copies

**8 of 150,000 fresh seeds break a rule,** in 50,000 from each of 2,043, 3,043 and 4,043 million. The count before [five bugs were mended](2921-nineteen-seeds.md) was 19 of 440,000, so no gain is shown. I read only one.

In 3043044127 a backup attempt had begun just before an attach reached its job. Its node said that it had dropped it as soon as it had told the worker to interrupt it, so the stop was shown, and the backup moved 21 ms later. The answer should wait for the worker. That is not mended.

| rule | seeds |
|---|---|
| Other timeouts fire as usual | 2043014988 and one more of that range, 3043029425, 4043029008 |
| A wait's timeout stays stopped for the whole pause | 2043007648 |
| An ancestor's timeout stays stopped | 3043022566 |
| A paused task's copy stands still | 3043044127, in an attached job |
| A step fails only for a reason | 4043031000 |

`known_seeds_still_break_a_rule` has one of each, and two older ones. The seeds for "decides no race" and "no deadline pass" have drifted, and nothing mended their causes.
The first has a scene. The second, a paused task's late `cancel`, now has no expected failure.
