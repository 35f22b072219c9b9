# A fifth check from outside

Subject: Checks from outside, and users' trials

This is a model-made check. Its author read the promises, the interface, the manual, the changelog, entry [96](96-slow-links-and-a-fourth-check.md) and
the earlier checks' tests, and none of the product's source. It looked at what had changed since 0a84c82: returned refs, stalls in races,
adoption after an attach, and spared voters. Unless another is named, the build is a release build of d0dc2bf, with that commit's rules, on Python 3.11.

## Fault runs

Five ran side by side, once each, with 34 episodes, 20 engineers and six nodes. The load average reached 102 on 32 cores, and a sleeping thread woke at most 0.06 s late.

| seed | options | pauses, and those lost | outcome |
|---|---|---|---|
| 441 | none | 954, 109 | clean |
| 442 | `--leader --crashes` | 1,374, 247 | clean |
| 443 | `--resets --saturate` | 1,279, 110 | clean |
| 444 | `--flaky` | 1,483, 59 | clean |
| 445 | 40 ms, 10 ms, 2%, 2% | 711, 95 | **`errors_are_explicit_and_have_a_cause`, once** |

No answer or landing was wrong, no saved result was lost or changed, and nothing hung. The row of seed 445 is finding 38:

| seconds | |
|---|---|
| 0 | n2 goes deaf. A session has a task paused on n4, and connections to n1, n2, n3 and n4 |
| 2.77 | `machine_lost` for n4, which nothing has harmed |
| 3.02 | `machine_back`, with the task still paused |
| 3.20 | The session connects to n0. It has dropped n2 by 3.91 |

Probably n2 was the session's gateway, and its silence was put down to n4. The record does not say which connection is the gateway, so that is an inference.
No command failed and no promise about tasks was broken, but the notice was false. The rule stays as it is, and the run counts as broken.

## Findings

| | what happened | outcome |
|---|---|---|
| 35 | `time.sleep` crashed the copy that evaluates an expression. So a property that sleeps gave `EvaluationError`, a repr that sleeps was not shown, and a false condition that sleeps stopped its task. 0a84c82 has none of this | fixed in 08ac0e5; `test_task_sleep.py` |
| 36 | A task returns its child's ref to the client, the child is paused, and the parent's machine is lost. With `max_retries=0` the ref becomes `WorkerCrashedError` while the child is still paused, in 4 of 4 tries. An undebugged run fails too, but a paused task is promised not to | [fixed](118-heirs-of-a-paused-task.md); `test_heirs.py` |
| 37 | The same with retries, in a job that was attached after the parent had returned: the paused child gets a twin, in 2 of 2 tries. One that is marked from the start, or in a saved job, is adopted | the same |
| 38 | A false `machine_lost`, above | [fixed](12-gateways-and-suspicion.md#a-gateway-that-had-just-taken-over) in 0332263, as far as the record shows its cause |

0a84c82 has 36 and 37 too.

## Probes that found nothing else

| probe | result |
|---|---|
| A random value's ref is returned through one or two tasks, with two other readers. One or two machines are killed, frozen or stalled as it is made | one value in the answer and in every reader, and no hang, in 60 of 60 |
| The same with the client stopped for 5, 20 or 70 s, and up to two machines killed | one run and one value, in 6 of 6. Its readers waited for the client |
| Returned refs that are dropped, raised in an exception, put, sent back, or saved, marked and not | both readers ran, in 96 of 96. In 12 more the caller crashed for good, and 10 of those ended its work unread, as in 0a84c82 |
| A race of sleeps, short sleeps or CPU work, with either task paused, and a 1.8 s stall of any of the three machines during or after the pause | the fast task won 36 of 36 |
| A race of returned, borrowed or nested refs, with a stall, freeze or kill after a resume or a detach | the fast task won 48 of 48 |
| An attach and then the loss of the parent's machine, with refs in containers, in plain and saved jobs | adopted in 16 of 16. A time as an argument gave `relaunched` in 3 of 3. The other two tries were finding 36 |
| 44 uses of `time.sleep` in a task, against Python's own: bad lengths, pickling, `mock.patch`, signals, forks, threads, profiling | 38 equal. Four `TypeError` texts, the doc string and the signature differ |
| Cancelling and timing out a sleeping task | the caller heard at once. A loop of short sleeps gets `KeyboardInterrupt`; one long sleep has its process replaced |
| 104 nodes on one host | no spread task ran on a voter, of 1,200, and 11 of 300 did with 99 nodes up. Steps into and out of voters landed. As the cluster grew past 100, a client and a session left a voter and kept their refs and their stop |

## What the manual promises and no rule checks

- **A stall in a race.** The manual now takes a stall out, but `every_answer_is_right` still excuses any race whose fast task's machine was harmed: 136 of these runs' 513.
  The slow task won only two of those. In both, a fault kept the fast one from starting, so there was no pause before the result.
- **Marked work that never pauses** is not corrected, as the manual now says. With no breakpoint, a stall gave the race to the slow task in 5 of 9 tries, as it might undebugged.
- **Retries.** The run's tasks have no limit on them, so it cannot see a retry that is wrongly used up, or finding 36.
- **`relaunched`, and spared voters.** The run has equal arguments and six nodes. The table of promises had no row for spared voters.
- **The 50 ms for a step** had no row either. The benchmark reports it. Both [now have one](../docs/promises.md).

## Not checked

Speed, Python 3.12 and later, a real power cut, credentials, and faults on over 100 nodes beyond the kill of two voters.

## The check repeated

This too is model-made, and its author read none of the product's source. The build is a release build of 545a640, with that commit's rules.
Five runs of the same size ran side by side, once each. The load average reached 70, and a sleeping thread woke at most 0.01 s late.

| seed | options | pauses, and those lost | outcome |
|---|---|---|---|
| 451 | none | 1,029, 136 | clean |
| 452 | `--leader --crashes` | 1,343, 253 | clean |
| 453 | `--resets --saturate` | 1,405, 152 | clean |
| 454 | `--flaky` | 1,466, 47 | clean |
| 455 | 40 ms, 10 ms, 2%, 2% | 710, 82 | **`callers_of_a_paused_task_wait` and `no_stop_is_missed`, once each** |

No answer or landing was wrong, no saved result was lost or changed, nothing hung, and no healthy machine was reported lost. No rule was changed.

The probes of findings 36 and 37 now give one run, an `adopted` and the right answer, in 4 of 4 tries each. An expression can sleep (35). All 79 tests of `tests/promises` pass.
Each promise has a row in the table, and every test and rule that the table names exists. The gaps above, for stalls in races and for retries, remain.

### A timeout after an adoption

**This broke the promise that callers wait.** Each caller has a timeout of 1.5 s.

| seconds | |
|---|---|
| 0 | A task of a saved job pauses on n1. Its parent and grandparent are on n0 |
| 1.75 | n0 is killed. Nothing else is harmed during the pause |
| 2.76 | Both have started again on n2. The paused task's new siblings have run by 2.86 |
| 3.03 | `adopted` |
| 4.30, 4.49, 4.54 | The timeouts of the parent, the client and the grandparent fire |
| 9.33 | The task resumes. None has fired again, the task has run once, and the answer is right |

So the timers ran for about 1.5 s after the adoption, and were stopped before they could fire again. Lost packets may have delayed the hold, but the record does not show
messages, so that is a guess. On lossy links the rule excuses a retried caller for 2 s, and so it blamed only the client's timeout. The run had 43 adoptions.

The code has a gap that fits these times. A *retry* above a pause counts as held until its executor speaks, but a retried parent's *launch* is a first attempt, and did not. So the parent's timer ran from
the launch, and the others' from the adoption, until the paused task's hold came. Such a launch now counts as held too. A scene shows the gap and the fix; why the hold was late is still a guess.

### A catch and a node that was restarting

| seconds | |
|---|---|
| 0 | `catch` is called. n0 was killed 5.5 s ago |
| 0.33 | The call returns, and the job is submitted |
| 1.53 | n0 serves again |
| 2.20 | The match runs on n0 without stopping, and no event says so |

The manual says that a silent node gets a catch when it is back, and may start a match first. So this is within a stated limit, and the job's answer was right.
But the engineer waited for a stop that never came. The rule does not excuse it, and the run counts as broken.

## The check after the last fixes

This too is model-made, and its author read none of the product's source. The build is a release build of 900e8b7, with that commit's rules.
Five runs of the same size ran side by side, once each. The load average reached 77, and a sleeping thread woke at most 0.01 s late.

| seed | options | pauses, and those lost | outcome |
|---|---|---|---|
| 461 | none | 1,040, 136 | clean |
| 462 | `--leader --crashes` | 1,344, 207 | clean |
| 463 | `--resets --saturate` | 1,545, 118 | clean |
| 464 | `--flaky` | 1,453, 91 | clean |
| 465 | 40 ms, 10 ms, 2%, 2% | 702, 83 | **`no_stop_is_missed`, once** |

No answer or landing was wrong, no saved result was lost or changed, and nothing hung. No rule was changed.
The timeout after an adoption did not come back in seed 465's 29 adoptions. It had been seen once in 43, so that is weak evidence for its fix.

Seven of the nine earlier runs with 2% loss broke a rule, by the rules of their time. The six of 34 episodes all did: 406, 409 and 418 in [entry 96](96-slow-links-and-a-fourth-check.md#runs),
445 and 455 above, and [445 again](109-links-after-an-outage.md#seed-445-again). Of [the three of 17 episodes](109-links-after-an-outage.md#fault-runs), 505 did, and 502 and 507 were clean.

### An attach that returned while cut off

**This broke the promise that `attach` acts as documented**: it is to return once the job's running tasks have the breakpoints.

| seconds | |
|---|---|
| 0 | `attach` is called on a saved job, whose top-level task is on n5. The breakpoint is in its child on n3, which waits at a gate |
| 0.86 | The engineers' machine is cut off from every node. No node is harmed |
| 4.71 | `attach` returns with no error. The engineer sends the task that opens the gate |
| 6.37 | The cut ends |
| 6.99 | The gate has opened, and the child passes the breakpoint, in a production worker |
| 7.17 | n5 logs that the session has attached to the job |
| 7.98 | The job's answer arrives, and is right. The session's only event is `attached` |

The manual lets an attach go on without a silent node, which joins in later. Here every node was silent, and the attach was logged 2.5 s after the call had returned.
So the engineer got neither a stop nor an error. A catch [had the same fault](109-links-after-an-outage.md#seed-445-again), and now fails if no node confirms it.
The record has no messages, so it does not show what the attach had heard before the cut. It was seen once, and has no script.

It is answered in 20fa645. The attach's order to go ahead cannot be recalled, so the call still returns, but with a `breakpoints_dropped` event. The job can still pass a breakpoint, and the manual says so.

## The check after the attach's notice

This too is model-made, and its author read none of the product's source. The build is a release build of 20fa645, with that commit's rules.
Five runs of the same size ran side by side, once each, on a host shared with the test suite. The load average reached 68, and a sleeping thread woke at most 0.04 s late.

| seed | options | pauses, and those lost | outcome |
|---|---|---|---|
| 471 | none | 888, 132 | clean |
| 472 | `--leader --crashes` | 1,300, 241 | clean |
| 473 | `--resets --saturate` | 1,420, 138 | clean |
| 474 | `--flaky` | 1,409, 94 | clean |
| 475 | 40 ms, 10 ms, 2%, 2% | 640, 71 | clean |

No rule was changed. With seed 465, eight of the ten earlier runs with 2% loss broke a rule, and all seven of this length did. So one clean run does not show that the next will be.

The new notice came in 2 of seed 475's 50 attaches, and in none of the other runs' 362. Neither had its debugger cut off, so seed 465's case was not repeated.

| the attach returned after | what happened |
|---|---|
| 4.5 s | Every node was killed during the call. The job's retry stopped at the breakpoint |
| 4.8 s | The notice named n5, which was unharmed. n0 had just come back with an old disk. The engineer detached without waiting for a stop |

Three stops never came in seed 475, all around one freeze of every node for 5.5 s, and the rule excuses them. A catch let its match go, with `breakpoints_dropped`.
Two `submit` calls took about 11 s, so their jobs' gates had opened by themselves before `attach` was called.
