# Slow links, and a fourth check from outside

Subject: Checks from outside, and users' trials

This is a model-made check. Its author read the promises, the interface, `docs/`, entries [55](55-independent-check.md) and
[56](56-what-a-fault-excuses.md) and the tests' shared fixtures, and none of the product's source. The product was being fixed meanwhile.
A second model reviewed the changes of rule, and had three of them narrowed.

## Slow and lossy links

No run had ever delayed or lost a packet on a link that works. The host's kernel has no netem.

| way | verdict |
|---|---|
| `tbf`, which the kernel has | It limits the rate and nothing else. One probe used it |
| A TCP proxy | Not built. It cannot lose a packet, and so hides TCP's backing off, which turned out to matter most |
| A TUN device in the run's router, and a relay in Python | Chosen. It carries about 2 million packets in a run, and was at most 0.09 s late at load averages of up to 197 |

Delay and reordering needed no change of rule. Loss did. At 2% and a round trip of 100 ms, one link stood still for 1.5 s with no fault.
Whatever must be *right* is judged as before. What must be *prompt* gets the allowances in [the manual](../tests/promises/README.md#slow-and-lossy-links).

A *flaky* machine loses 30% of its packets. It has no one moment of failure, and its links stay silent for up to 5 s after the loss has ended.
So that fault ends when `/proc/net/tcp` shows no connection backing off, and the report prints how long that took.

## Callers, copies and older work

Two rules blamed tasks that an earlier attempt had launched. A child cannot be told its parent's attempt in an argument, as unequal arguments
prevent an adoption. So each parent records the ids of its children, and the verdict follows those rows upwards. Work below an *earlier* attempt of the
paused task or of an ancestor is neither a caller nor a copy. That also replaced a wider excuse, for any task at all on a machine that had just woken.

## Would the check see the known faults?

| fault | seen by | before its fix | after |
|---|---|---|---|
| Tasks read two values of one ref | a new story, in which a paused task holds its parent's ref; `a_ref_never_changes` | in all 6 runs that had the story, 1 to 6 times | never |
| The same, over a lost channel | a second reader of each returned ref | **never**: no fault of the run ends a channel between live nodes at the right moment | never |
| A failed command moves its task later (finding 25) | the new rule `a_failed_command_moves_nothing_later` | 5 times in 4 runs | never |
| A catch skips a match without a word | `no_stop_is_missed`, which now wants a word for each match | 3 times in 4 runs | never |
| A freeze during set-up decides a race (finding 24) | a probe. The rule would see it, but no run hit the moment | 2 of 120 | 0 of 240 |
| Timeouts fire on a parent that overload blocks | a probe only, as it takes 512 MiB of arguments | 3 of 3 | 0 of 3 |

## Runs

Each had 34 episodes, 20 engineers and six nodes, on a shared 32-core host. Seeds 401 and 402 used a development build. A sleeping thread woke at most
0.07 s late. Links are given as delay, jitter, loss and reordering. The outcome is by the rules of the time, and up to seed 410 leaves out the two values of a ref.

| seed | build | options | outcome |
|---|---|---|---|
| 401 | ba3d97a | 25 ms, 10 ms, 0, 1% | a skipped catch |
| 402 | ba3d97a | `--crashes --leader` | clean |
| 403 | ba3d97a | 5 ms, 5 ms, 1%, 2% | two skipped catches |
| 404 | ba3d97a | `--flaky` | clean |
| 405 | cb296d1 | `--crashes --saturate` | clean |
| 406 | cb296d1 | 40 ms, 20 ms, 2%, 2%, `--leader` | the audit ran out of time (a) |
| 407 | ee2e255 | 25 ms, 10 ms, 1%, 1%, `--flaky` | findings 31 to 33; b, c and d |
| 408 | ee2e255 | `--leader --crashes` | finding 30, twice |
| 409 | 283798d | 40 ms, 20 ms, 2%, 2%, `--crashes` | e and f |
| 410 | 283798d | `--flaky --leader --saturate` | finding 30; g, and a client's timeout behind it |
| 411 | 69786ce | `--leader --crashes` | clean |
| 412 | 69786ce | 25 ms, 10 ms, 1%, 1%, `--flaky` | f |
| 413 | 69786ce | `--resets` | h |
| 414 | b3638c3 | 25 ms, 10 ms, 1%, 1% | clean |
| 415 | b3638c3 | `--resets --crashes --saturate` | clean |
| 416 | 00cf29c | `--leader --crashes` | clean |
| 417 | 00cf29c | 25 ms, 10 ms, 1%, 1%, `--flaky` | `callers_of_a_paused_task_wait`, once |
| 418 | 00cf29c | 40 ms, 20 ms, 2%, 2% | finding 34, and `errors_are_explicit_and_have_a_cause`, once |
| 419 | 00cf29c | `--flaky --saturate` | clean |

No rule was changed after seed 413. In this model's reading two of the last three cases blame too much. In 417 the caller's machine went deaf 0.6 s into
a pause, behind a link that was standing still, and the rule allows 0.5 s. In 418 the slow links used up an ancestor's 2 s timeout between pauses, so
`follow` rightly found no reader, and the rule wants a fault for that.

No landing was wrong, and no saved result was lost or changed. The only wrong answers were the three races of finding 30.

## Findings

| | what happened | outcome |
|---|---|---|
| 28 | `job.result(timeout=0)` never returned a finished job's result, however often a client asked | fixed in 55c548b |
| 29 | Of two sessions that caught one function, the second got fewer than its three tasks out of 40, in 6 of 12 tries | fixed in 90470ed; then 0 of 6 |
| 30 | A pause decided a race if the waiting task's machine was silent for 2 s around the resume. The slow task won 10 of 12 tries, and 6 of 12 in 0.2.0 | fixed in 86c9aba; then 0 of 12 |
| 31 | With a flaky leader, an `attach` raised `MachineLost` for a healthy machine, and then took effect | b3638c3 is meant to stop the late effect. It was seen once, and has no script |
| 32 | With a flaky machine, a step took up to 7.5 s | **a limit** |
| 33 | A saved job's reader timed out 5.5 s after its owner died with the paused task's parent | **not explained**. Three direct tries missed it. 0a5d47b closed a gap nearby, and it has not come back |
| 34 | On the worst links, an `attach` to a saved job returned 6.7 s after two machines were lost | seen once; its likely cause is [fixed](109-links-after-an-outage.md) in a55ec72 |

These probes found nothing: 100 MB values crossing links of 40 Mbit/s while tasks at both ends were stepped (no eviction, and no step over 0.5 s); six sessions
attaching at once, 60 times; `hits=` and `temporary=` under 60 hits at once; polling refs with `timeout=0`; and `into` and `follow` with no majority of voters.

Three tasks with 3 s timeouts were paused for an hour on ba3d97a, while a parent's machine was killed and the gateway frozen. All three still answered an
expression, and each ran once. The script then failed on a mistake of its own, so it did not show whether their callers' timeouts had held.

## Where the check itself was wrong

Each change has doctored records on both sides of its line. Most of them excuse more, and were made after seeing the record that broke the rule. So only later
seeds count as evidence for them.

| | it blamed | now |
|---|---|---|
| a | An audit that was still reading when its minute ended | More reads are in flight |
| b | A missed stop in a job that had stopped waiting for its attach | Excused if the attach returned after that |
| c | Timeouts behind a flaky machine whose connections were still backing off | That time is part of the fault |
| d | A reader's timeout while its saved job had no owner as the pause began | Excused for 3 s from the kill |
| e | The retry of a task whose worker was killed while its stop was on the way | Excused if the kill came after the attempt's start |
| f | Timeouts that fired while a lost packet held up news of the pause. The stop had been shown 0.3 to 0.5 s after the task started, without that news | 2 s, in runs with steady loss only |
| g | A retried caller that started on a flaky machine | Excused for that attempt alone |
| h | "n0 has stopped answering n3", when n3 was the one that had been cut off | A fault of either is a cause. The event's `node` is still the healthy one |

The first form of (f) also excused a *kill* in the pause's first half second, and so hid finding 33. Judging the old records again showed that.

## Not checked

Speed and the two 3% figures; a real power cut; credentials; steady loss of over 2%; a fault run on links of limited rate.

## The check repeated, after the last fixes

This too is model-made, by a model that wrote none of the product and read none of its source. It ran five runs side by side on a release build, once each.
One more fix then landed (68a9647), so it ran five new seeds on the build with that fix. The rules were those of 00cf29c, and nothing was rerun.
The size and the host were as above. The load average reached 67 and then 47, and a sleeping thread woke at most 0.03 s late.

| options | at 8cd202b | at 3d38e0e |
|---|---|---|
| none | 421: clean | 431: clean |
| `--leader --crashes` | 422: clean | 432: **`errors_are_explicit_and_have_a_cause`, twice** |
| `--resets --saturate` | 423: clean | 433: clean |
| `--flaky` | 424: clean | 434: clean |
| 25 ms, 10 ms, 1%, 1% | 425: clean | 435: clean |
| pauses, and those lost with their machine or worker | 5,739 and 662 | 6,078 and 674 |

No answer or landing was wrong, no saved result was lost or changed, and nothing hung.

Both rows of seed 432 are one incident, an error and its event:

| seconds | |
|---|---|
| 0 | n3 goes deaf, and n2 freezes |
| 2.01 | Both faults are undone. The run finds the cluster whole at 2.03 |
| 2.54 | A session opens. Its job stops on n4 |
| 2.72 | It steps `into` a child that is pinned to n3 |
| 3.14 | The step raises `MachineLost`: "machine n3 has stopped answering machine n4" |
| 3.15 | The child starts on n3, and does not stop. The job returns the right answer at 3.28 |

The rule looks for a cause from the session's opening, and this fault had ended half a second before. In this model's reading the link from n4 was still silent.
TCP sends again after about 0.2, 0.6, 1.4 and 3 s, which fits the child's start, and two other sessions heard that n3 answered again only at 3.20 and 3.45.
The record has no packets, so that is an inference. If it holds, no promise was broken: three seconds of silence count as a loss, and the error was explicit and took 0.42 s.
But an outage of 2 s can fail a step that is typed 0.7 s after it has ended. The rule stays as it is, and the run counts as broken.

The 70 tests of `tests/promises` passed on both builds. Five probes ran at 3d38e0e only, and found nothing:

| probe | result |
|---|---|
| A race whose waiting task is frozen around the resume (finding 30) | the fast task won 12 of 12 |
| Two sessions catch one function (29) | three tasks each, in 6 of 6 |
| Polling a saved job with `timeout=0` (28) | the result came in 4 of 4 |
| Timeouts on a parent that overload blocks | none fired, in 3 |
| A failed command moves its task later (25) | 0 of 36 |

[Entry 109](109-links-after-an-outage.md) reproduces and mends the backing off, and has later runs on the links of finding 34.
