# A review of the checks that changed

Subject: Tests and their reviews

A fix can pass because its check was loosened. So a model that wrote none of the product read the changes to the simulation's oracle and to
existing tests since a285c48, and held each against the promises' own words. The review is model-made, from diffs, with no simulation runs.
In the scenes it read only the names and assertions that were removed.

## Too wide

All four were narrowed in 683068a, which was then reviewed too.

| excuse | what it let through | the rule now |
|---|---|---|
| A step into what may be a leftover fails (359cc73) | `MachineLost` with no fault at all, as a raise also makes a retry | The error names a machine that was harmed. Each case is counted |
| A step names an evicted machine late (53e98d3) | That error at any later time | Within 5 s of the task's own failure |
| A launch waits for an orphan's key (1b5907b) | A stopped timer long after the launch had started | It ends at that start |
| A task waits behind a `submit` (2f06df7) | A timeout in a pause, on any node that ever had a submitter | Only while a `submit` is open there |

## Wider than a promise allows

These stand, and a clean simulation run does not show that the promise holds there.

- Promise 3 stops an ancestor's timeout with no condition. The oracle does not judge one above a task that was cancelled, or that has ended
  and was undebugged or lost its machine (2f06df7, 8899c85, 9d8c3e8). The rule around that gap is new and stricter, and the cases are now counted.
- Promise 3 lets other timeouts fire as usual. The oracle lets them stand still while a retry's launch waits for a task that is in a step, and
  for 2 s when a session ends as a machine is evicted (1b5907b, 70534cf). That time is the debugger's, which promise 4 takes out, so no answer changes.
- A step may fail for a harmed machine that its job does not use (359cc73). The error is explicit, but the step did not depend on that machine.
- A step may raise `MachineLost` when a raise, and no machine, has lost the work that it follows. That excuse is older, and is now counted (6a5acf1).

## Different only where a promise says so

| change | why it stands |
|---|---|
| A retry now misses a deadline that it used to meet (0686dd3) | With the pause taken out, the result was not ready at the crash |
| A step waits behind a race (70534cf) | Nothing that is typed may change a result. The tests now assert the answer too |
| Faults count from an adopted run's start, and from the slow racer's launch (b2d7a77, 70534cf) | Faults are not taken out |
| A leaderless control group may decide a race in a shared process (b2d7a77) | The same, and no debugger is needed for it |
| A second saved job that started before the stop runs on (37ac54f) | Promise 3 says that it does not *start* in the pause |
| A client that is still dead may be named as lost (1b5907b) | The report is true |
| A task runs twice if the maker of a ref that it lost was harmed (53e98d3) | It needs a real fault, and an attempt that ended for that ref |
| A step gives `TaskFinished` when a relative raised and was retried (683068a) | It is one of promise 2's errors, and nothing was lost |
| The limit on values, and the choice of neighbours (c40c9d0, 8a37bbd) | No promise names either, and the new tests pin the new rules |

## Stricter

Any two reads of an id must agree (ced5f90, cb7b12d). A retry before an attach no longer excuses a copy, and a launch must repeat a known sibling to
run (359cc73). A twin's wait needs a real question to the session (8899c85). The fault run tolerates no known break (45462b5).
