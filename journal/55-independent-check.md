# A check from outside

Subject: Checks from outside, and users' trials

This is a model-made check. Its author read the promises, the interface, the README and `docs/`, and none of the
product's source or tests other than the shared fixtures. The promises that it listed are in
[docs/promises.md](../docs/promises.md). All of it ran on one shared 32-core host, with development builds, at load
averages of 26 to 386. A sleeping thread in the fault runs woke at most 0.24 s late, so starvation explains no finding.

## Two methods

**Probes.** About 450 cases of a few lines, each aimed at one sentence of the interface, on Python 3.11, and most on 3.14
and 3.12 too. They took minutes to write and found the most. Those that found a fault in a promise are kept in
`tests/promises/test_promise_corners.py`. The rest mostly repeat other tests, and were dropped. On d76f1a1, 434 of 441
passed. Six of the others are stated limits, and in one a `__repr__` that ends its process leaves another value's display plain.

**Fault runs**, judged by their record. They found what needs two faults in one pause, which the probes had not thought of.

| seeds | episodes each | build | outcome |
|---|---|---|---|
| 1 to 4 | 17 | 2a7215e | findings 10 to 12 |
| 5 to 9 | 34 | bb0452a | finding 10 twice. Reformatting the workload during the runs moved its lines, which voided the landings of their last minute |
| 10 to 13 | 34 | e083c28 | void: the host's disk filled up |
| 10 to 12 | 34 | fe36aec | finding 10 four times |
| 4, 13 to 15 | 34 | 27d75dc | 13 to 15 clean; finding 14 in seed 4 |
| 4, with 20 engineers | 3 | 27d75dc, e8cfc45 | finding 14 in 3 of 5 runs before its fix, and in 0 of 11 after |
| 17 to 20, with 20 engineers | 34 | e8cfc45 | finding 15 in three |
| 4, 21, 22 | 34 | 72e4301 | finding 15 in two |
| 22; and 17, 18, 20 with 20 engineers | 34 | 9743537 | finding 15 in two, finding 17 in seed 18 |
| 4, 22, 23; and 17, 20 with 20 engineers | 34 | d76f1a1 | four clean; finding 15 once in seed 17 |

A run of 34 episodes takes 4 to 5 minutes. It has about 330 debugged jobs, 260 steps by `into` or `follow`, 12,000 reads
of refs, and 1,100 saved jobs, each read through six nodes at the end. No run had a wrong landing that the reformatting
does not explain, a changed ref, a lost or changed saved result, a hang, or a line run by a paused attempt after it was replaced.

## Findings

| | what happened | outcome |
|---|---|---|
| 1 | Losing two ancestors, with a live one between them, started a second copy of the paused task | fixed, with a test |
| 2 | A marked neighbour that held the interpreter's lock in C blocked `locals`, and after its own timeout stranded the paused task | fixed, with tests |
| 3 | `job.result(timeout=2)` fired during a pause when the saved job's owner froze | fixed, with a test |
| 4 | A pause between two launches decided their race | fixed, with a test |
| 5 | A pause before `wait(timeout=0.3)` let a 2 s task be ready | fixed |
| 6 | `follow` missed a reader that used `ref.future()` | fixed, with a test |
| 7 | A paused task was rerun when the machine of its finished parent, which had returned its ref, died | fixed, with a test |
| 8 | `into` ignores launches on other threads. An expression cannot read through the task's open file. A `wait` elsewhere before an attach counts as a read. On 3.11 a slowed timeout lets a loop that runs by the clock finish | stated as limits |
| 9 | Unclear messages: two that were no sentences, and "machine lost" for a debugger that had itself been frozen | reported |
| 10 | Losing a paused task together with its grandparent made the orphaned parent retry it 6,527 times in 7 s | fixed, with a test and a rule |
| 11 | Losing a saved job's owner and a paused task's parent together started a second copy | not seen after the fix of 1 |
| 12 | `into` a frozen machine gave `TaskFinished`, as the parent's 2 s timeout fired first | fixed, with a test |
| 13 | A session sees a stop before its holds have reached the callers. Freezing a machine on the way at once let a 2 s timeout fire in 5 of 16 tries, and in 0 of 20 with 0.3 s between | fixed, with a test |
| 14 | Two saved jobs ended for good in `TaskCancelledError`, which nobody asked for. In both, a paused task was adopted, lost its callers again and was adopted again | fixed; the simulation found it too. 28 direct tries never hit it |
| 15 | A node that was cut off while a marked task waited there for its breakpoints ran it after 3 s, unmarked, in a production process | fixed, with a test. It came once more after that, on a muted leader: see [14](14-giving-up-on-a-session.md) |
| 16 | After a freeze of every node for 20 s, the session's grace had run out, and the paused task resumed and was also retried | stated as a limit |
| 17 | One `next(numbers)` among tens of thousands of expressions timed out after 3 s on a healthy node. The job was unharmed | fixed, with tests: the copy met a lock that another thread held ([23](23-locks-at-the-fork.md)) |

## Where the check itself was wrong

Five times a rule blamed the product for what no promise forbids. A second model read the first four changes, and had the
third and fourth narrowed. The narrower third then found finding 15, which the first attempt would have hidden.

- A grandparent's `get` timed out while the parent waited for a *sibling* of the paused task, on a machine that was cut
  off. The workload now waits for all siblings at once, and the rule covers the parent's timeouts too.
- Opening a session was held to 5 s while its own machine was cut off. It now has 5 s from the cure.
- Tasks that started after a detach were blamed for sharing production's processes. They are unmarked by then.
- Timeouts were blamed when a cut already blocked the way from the paused task. They would have fired undebugged too.
- A race that a fault had decided was excused for its client, but not for the audit's reads of the same result.

## A second check, on 655f901

Another model, which read none of the product's source, ran seeds 4, 22 and 23, and 17 and 20 with 20 engineers. Each ran
once, for 34 episodes, on a development build. All five ran side by side on 16 of the host's 32 cores, at load averages of up
to 49, and a sleeping thread woke at most 0.07 s late. **No rule was broken.** A seed does not fix timing, so one clean run
of seed 17 does not close finding 15, and finding 17 stayed open too. Both were fixed later, in [14](14-giving-up-on-a-session.md) and [23](23-locks-at-the-fork.md).

It also reviewed the fifth change of rule, `_disturbed_races` (7080660). Its model-made verdict:

- **The old rule was wrong.** A lost machine can change who wins a race in an undebugged run too, and promise 4 then requires
  every client to get that same value. The old rule excused the value for its client and blamed the audit for reading it.
- **The new rule is not quite as strict.** Any harm excuses a race, even one that touched only the debugger. Promise 4 allows
  no such excuse. On doctored records of a saved race with the wrong winner, whose debugger was killed, frozen or cut off, the
  old rule objected through the audit and the new one passed. With no fault, or only a stall, both objected. Errors, and reads
  that disagree, are still never excused.
- **Both excuse too much.** A fault on any node counts, whether or not the race used it. Of the 300 races in these runs,
  249 would have been excused. `test_fault_verdict.py` has no case for a race.
- **It hid nothing here.** No read of any of the 300 got the wrong winner, and the old rule passes all five records too.

The rule now excuses only faults of nodes, never of the debugger, and has a doctored case each way. [Entry 56](56-what-a-fault-excuses.md)
narrows it to the nodes and links that a race depends on.

## A third check

A third model listed the promises afresh. It read none of the product's source, other than the simulation's oracle, whose changes it
reviewed. It [narrowed the rules](56-what-a-fault-excuses.md), gave the engineers catches and cancels, and added worker crashes,
saturation, and faults of the leader beside every other. The product was being changed for speed meanwhile.

The runs had 20 to 40 engineers (one had 12), 5 to 12 nodes and 17 to 34 episodes, on Python 3.11 to 3.14. All but two used release
builds. They shared a 32-core host, and a sleeping thread woke at most 0.15 s late.

| seeds | build | outcome |
|---|---|---|
| 101 to 104 | 3a90f0b | findings 17 to 20 |
| 105 to 108 | b777149 | 18 and 20. Seed 106 was void, as the run failed to undo a cut |
| 106, 109 to 111 | b255565 | 19 to 21 |
| 112 to 115 | 402d332 | 20, and a caught task's twin and a missed catch, as in 18 and 19 |
| 116 to 118 | 3123e3b | 20, 24 |
| 119 to 121 | 3442ade | 20 |
| 122 to 124 | a72af72 | 20, 22 |
| 17, 20, 125, 126 | 632a911 | 20, 23 |
| 127 to 135 | 4fe2099, 0c3caeb, 134d681 | clean |
| 136, 137 | 406e053 | clean, once a rule that blamed a resumed task was corrected |
| 138 to 140 | 3f69c8f | clean |

| | what happened | outcome |
|---|---|---|
| 18 | A caught task ran twice when its parent was retried on a node that had restarted | fixed, with a test |
| 19 | A catch said `caught`, and then never stopped or said why, if the debugger was cut off or the task was lost first | fixed, with a test |
| 20 | A resume that raised `MachineLost` arrived after all, and the session was told nothing more | fixed at the second try, with a test |
| 21 | `attach` returned before running tasks had the breakpoints. With no fault, 16 of 900 stops were missed, and 24 on Python 3.14 | fixed, with a test; then 0 of 1,200 |
| 22 | A debugger that was frozen past its grace in the middle of an expression blamed the worker | fixed |
| 23 | A caught task got a twin if an ancestor was lost as the catch attached | fixed |
| 24 | After a freeze during set-up, a pause decided a race. It repeats in 1 of 8 tries | open in 0.2.0, and [since fixed](92-credit-in-a-race.md) |
| 25 | A step that raised `MachineLost` released its task when the machine woke, in 11 of 24 tries. Once, `machine_back` said that it was still paused | open in 0.2.0, and [since fixed](94-orders-that-run-out.md) |
| 26 | With no node answering, `jobs` said that none was running. An adopted task was listed twice. An attach just after a kill took 4 s | fixed |

These probes found nothing: a full store and full disks, under load, while leaders died and disks were emptied; values of up to 30 MB
through kills and freezes; 36,000 random values through the new pickler; the terminal and an editor through ten kinds of loss, apart from
finding 26; and losses after up to 100 s of silence.

## The whole check on 6a48c12

It ran once, on a release build. `pytest tests/promises` passed its 52 tests. Five runs of 34 episodes
with 20 engineers ran side by side, at load averages of up to 53, and a sleeping thread woke at most 0.03 s late. They made 4,119 sessions,
6,280 pauses of which 797 lost their machine, 62,925 reads of refs and 6,626 saved jobs. **No answer was wrong, changed or lost, and nothing
hung, but three runs broke a rule.** No rule was changed afterwards, and no run was repeated.

| seed | broken rules | what the record shows |
|---|---|---|
| 17, 20 | none | |
| 201 | `no_stop_is_missed` | Finding 27 |
| 202 `--leader` | `no_stop_is_missed`, twice | Finding 27. And a catch let a match run on while a machine of its job was silent, which the manual allows, but no event says so |
| | `callers_of_a_paused_task_wait` | A retried parent's `get` timed out before it had adopted the paused task. It was waiting for a sibling on a muted machine, so it would have undebugged too |
| 203 `--crashes --saturate` | that rule, and `a_paused_task_stands_still_and_is_not_copied` | A saved job lost its owner, and the tasks of its replaced attempt timed out waiting for a node that was cut off. They were not the paused task's callers or copies |

**Finding 27 broke a promise, until bad3ea9.** A saved job's owner and its paused task's machine are lost together. The session
gets `breakpoints_kept`, but the retry runs past the breakpoint, and the job ends with the right answer. Freezing the task's node and killing the
owner 0 to 2 s later repeats it in 4 of 8 tries, for marked and attached jobs alike. The likely cause is that the job's new attempt adopts
the old parents, while the retry below them still counts as replaced work, which never stops.

The other three cases are, in this model's reading, rules that blame too much. The record does not say which attempt launched a task, and
the rules need that to tell replaced work from a copy.

## The whole check again, on bad3ea9

This commit fixes finding 27. Another model, which read none of the product's source, repeated the check once on a release build, with the same
rules and options, and seed 301 in place of 20. `pytest tests/promises` passed its 52 tests. The five runs made 4,159 sessions, 6,475 pauses of which
782 lost their machine, and 6,665 saved jobs. The load average reached 35, and a sleeping thread woke at most 0.01 s late. **Seeds 17, 202, 203 and
301 broke no rule, and seed 201 broke `no_stop_is_missed` once.** No answer was wrong, changed or lost, and nothing hung. The model-made reading:

- **Seed 201 is the skipped catch again.** The match ran on, on a healthy node, while a sibling was bound for a node that had been deaf for 3 s.
  The manual allows that and the rule does not, so the rule blames too much. But the product misleads: the session got `attached`, `retrying` and
  `breakpoints_kept`, and no word that the match had run on. Neither was changed until [95](95-catch-and-attach-under-faults.md).
- **Finding 27 did not come back.** In 56 saved jobs a paused leaf lost its machine, the top task ran again, and the session got its stop again. The rule
  excused 15 other missed stops. Each is finding 25: the leaf ran once, released by a resume that had raised `MachineLost`.
- A seed does not fix timing, and the direct tries of finding 27 were not repeated. The rules that blamed too much in seeds 202 and 203 are as they were.

## Not checked

Speed and the two 3% figures; pauses of more than about two minutes; a real power cut, as a killed process keeps its unsynced writes; links
that are slow or lossy; credentials. [96](96-slow-links-and-a-fourth-check.md) has since tried such links, and a pause of an hour.
