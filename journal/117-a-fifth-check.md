# A fifth check from outside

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
