# Recorded runs, and reports from the work that is set aside

Subject: Checks from outside, and users' trials

A model that wrote none of the code recorded da515c39 under load and faults, on four cores. Three runs on 6 to 33 nodes had 2,839 jobs, 2,886 keyed submits and 37 faults, slow and lossy links among them.
None lost a result or gave a second value. They showed three known bugs: keys bound to a deadline's error, cancels that miss a first attempt's children, and a raised attempt's child beside a pause.

It had two new finds. A late task's lost node interrupted its descendants, and a cancel called a job on a silent node not running.

## The reports

[That work](1300-work-that-is-set-aside.md) reported these on real machines.

| report | on this tree |
|---|---|
| The history checker failed five large runs, and stops came late | On 33 nodes with four cuts of a zone, no stop was missed. The slowest of 27 came 7.4 s after its launch. That is far smaller than those runs, so it clears nothing |
| A slow cancel | Real. One frozen node with none of the job's tasks made `job.cancel()` take 2.8 s, and it took 4.4 s under faults. Each of its two surveys waits up to 4 s for every node |
| 2,000 joiners evicted 226 live nodes | 200 at once evicted none. The report's cause needs over 1,024 |
| Memory grows | Nodes grew from 14 to 29 MiB in 13 minutes with no fault. Saved jobs made most of it, at 3.5 KiB each at first and 0.35 at the end |

`fault_run.py --seeds 7101 --episodes 12 --delay 15 --jitter 5 --loss 2` **failed**. Its first fault killed every node before its clients had connected, which is the harness's race.
It also had a marked job that began 8.4 s late after that kill, on cores that may have been starved. [1230](1230-why-marked-tasks-started-late.md)'s fixes came after this run.

**Leads.** After a lost node, a repeated cancel may drop `force=True`. "Nobody read the error" is printed for a late task's descendants.
