# The simulation, and what it found

Subject: The simulation and fuzzing

## The problem

The runtime and its agent were written in one go, and had only end-to-end tests. Those passed. But the promises are
about two or three rare things at once (a pause, a returned ref, a machine lost in the same millisecond), and a test on
real processes tries one such order in several seconds.

## What is real, and what is a model

| option | verdict |
|---|---|
| Everything real, on a simulated tokio | Not built. Workers are CPython processes, so they would be models anyway, and `net` has its own seeded test. |
| Unit tests that play one side of each exchange | The session has them. They encode what the author expected, and these bugs were in what nobody expected. |
| **The real `Runtime` and `Engine`, with models of channels, workers, tracers and the control group** | Chosen. A seed takes about 2 ms. |

Every value of a generated job is known before it runs, so no reference run is needed. A task that reads anything else
raises, as Python would, and that counts only if it reaches a client: work below a lost attempt may see anything.
Timeouts are 24 s on jobs that take far less, and pauses last up to 90 s. Most faults follow a stop or a step, and hit
a machine that is running a task.

Not simulated: threads inside a task, equal calls from one parent, a script under `hopstep debug`, slow traced code,
routing through gateways, a full store, and the real control group, which has its own tests.

## What it found

The first run broke a promise in 59 of 3,000 seeds. † marks what was found by reading the code around a failure, and ‡
what the fault run on real processes reported.

**Wrong answers**

| bug | fix |
|---|---|
| A task that paused below a replaced attempt was ended, retried, paused and ended again, until its retries were gone. | It runs on unseen. |
| Adoption told the old owner "cancelled", and the old owner could be live work. | An attempt answers to every owner that it has had. |
| At a session's end an orphan was *cancelled*, and so were its children that a retry had adopted. The real fault run saved such a result for good. | It is abandoned. |
| An abandoned task's result read as "cancelled". | It reads as lost, which retries the reader. |
| A "lost" outcome that came from another node, or through an argument, reached user code. | The reader is given up wherever it comes from. |
| A child that was given a lost ref was retried with it until its retries were gone. | The owner fails it as lost, which retries the parent. |
| A cached value went on handing out refs whose owner was lost.† | A new loan replaces any copy from a lost owner. |
| An adoption replaced refs whose owner was alive, so a ref's value changed. | Only after a loss. |

**Paused tasks that ran twice, or moved**

| bug | fix |
|---|---|
| An heir named a live attempt as failed, and the session ended it. | `Retrying` says whether the attempt has ended, is lost, or has only lost its owner. |
| An heir took the parent's place for the child's.† | An unfinished place travels in the marker. |
| A ref's name in a place depended on the node and on timing.† A `put` inside a `put` had none. | Refs are named by how the parent came by them. |
| A parent that ended with its child still on the way declared it an orphan.† | Each level reports only the places that it did not launch. |
| Doomed work adopted a survivor first, which withdrew it from the real retry. | Survivors stay published. |
| Of two attempts at one place, the dead one was adopted. | The one that paused comes first, then the newest. |
| A new stop below a survivor was not one. | It is. |
| A node that was cut off from the session ran a retry without its survivors. | The marker names the version to wait for. |
| A saved job's new owner reused attempt numbers, so replaced work looked current. | The session, which hears of every retry, gives the number. |
| An attach to a saved job whose top task had ended erased its marker in the store. | It saves it. |
| A second session counted every child twice, and so gave it another place. | The counts end with the session. |
| A retry could start while the session's word still let the old attempt move. One seed in 150,000. | The retry waits that second out. |
| A session that had gone still vouched for an evicted node. | Only the lease counts then. |
| A task that was paused in a `get` of a lost ref was given up after a minute. | The ref waits while anything there is paused. |

**Timers and races**

| bug | fix |
|---|---|
| An heir heard of a pause before it heard of the ref. | The pace travels with the heirloom. |
| A returned ref looked as if it had come after its reader's timeout, which then fired. | Only the launcher's own clock is trusted. |
| A cancel waited for ever behind a step, with the caller's timers running. | Two seconds at most, with timers held. |
| Timers ran while a lost ref waited for an adoption. | They are held. |
| A parent's timeout ended an `into` before the silent machine did.‡ | Timers are held while a step travels. |
| An attach in the middle of a `wait`, or an unmarked ref in its list, let a pause decide the race. | Both are ordered. |

**Steps that hung or lied**

| bug | fix |
|---|---|
| `Retrying` overtook `Resumed`, and a plain exception was reported as a lost machine. | Only a lost attempt is ended by the session. |
| A step came to a thread whose `Move` was on its way. | It is stopped again behind that. |
| A step's error came after its task had ended, and was dropped. | It goes to the worker's sessions. |
| Two steps came to one task, and one was forgotten. | Each lands or fails. |
| A step was lost with a channel between two live peers. | Agents report lost channels. |
| A node that had once lost the session ignored it for ever. | Any command shows that it lives. |
| `Left` came before the result was armed, and the request died with its sender. | `Left` counts only after `Following`. |
| `follow` landed on a later reader of a value from the store, or of one whose owner was lost. | Both count as read. |

**Hangs and leaks**

| bug | fix |
|---|---|
| An orphan asked its dead owner for code, and every later task waited behind that request. | A live owner is asked. |
| A lost ref waited for an adoption that never came. | A minute, unless a survivor is paused. |
| An inherited call outlived its refs. Two nodes lent a saved or ownerless value to each other. | They are let go. |
| A takeover sent a debug message with no session. | Fixed at the same time for another reason. |

Two fixes made new bugs, and the next run showed both. Failing abandoned children as lost gave their parent up a
second time, from inside the first, and a worker was killed under a paused task. Replacing a cached value left requests
that had counted it as ready.

## Where the checks were wrong, or the promise stops

These were changes to the checks, not to the product:

- A copy counts as a duplicate only if its retry began after the stop was shown, or it was launched over a second
  later. Leftovers of an older attempt, and work on a machine that was cut off, exist with no debugger too.
- When an heir and a maker both retry a task, both copies were approved before either paused.
- A timer on an evicted machine may fire.
- A result that two steps follow goes to one of them, and a reader that is itself paused lands when it is resumed.

These are real limits. The checks leave them out, and `docs/debugging.md` states them:

- An attach does not reach a task whose parent has ended. Reaching it needs a message to every node, or a note in every
  unmarked result.
- After an attach, a place is unknown if the attach failed (which is reported), below an ancestor that had ended, or in a call with refs from before it. Guessing
  could adopt the wrong child, which is a wrong answer where a second copy is only waste.
- After a loss, an adopted task's old refs get the retry's values, so its reads are not held against earlier ones.
- An orphan's result keeps its refs alive for a minute.

## Planted faults

Each was a temporary patch to the agent or the runtime, run on the 1,500 seeds of `cargo test`.

| fault | first seed | seeds | rule that broke first |
|---|---|---|---|
| no fencing | 132 | 13 | an evicted machine's paused attempt never moves |
| no holds | 0 | 121 | a paused task is never ended; a timeout first fired at seed 54 |
| every claim granted | 7 | 15 | exactly one reader stops |
| no adoption | 0 | 50 | a paused task is never duplicated |
| no order in `wait` | 1,333 | 1 | a pause decides no race |
| a late result's loans are not repaid | 175 | 10 | nothing leaks |

The race check was then the weakest: it excused any run with a fault or a recent step. It now excuses only a step whose way
may lead through the racing task, or seconds lost to faults. That alone broke 19 of 60,000 seeds, and showed two real faults.

## 300,000 seeds

Seeds 0 to 199,999 break no promise. On 20 busy cores they take about 30 s. They hold 3,947,457 tasks, 40 million
messages, 134,993 faults, 659,211 stops, 19,016 landings of `into`, 46,494 of `follow` and 14,642 adoptions. The 565,481
tasks that ran with no session caused no debug message, and no plain task asked the control group anything.

The fixes above were made on the first 100,000. The second 100,000 then had six failures. In seed 127731 the check was
wrong: the stop's machine had been evicted. The other five were bugs, and `cargo test` now runs them too:

| seeds | bug | fix |
|---|---|---|
| 100631 | A task was adopted, and then its adopter was lost too. A later stop below it was shown, but no retry heard of it, so it ran twice. | A stop that only an adoption has spared is published as a survivor. |
| 169725 | The tracer's word on a cancelled `follow` came after the next step had begun, and took its place in the agent. A crash then ended neither. | An older step never replaces a newer one. |
| 195132 | A node took over a lost ref but kept its loan from another, which then borrowed from it. The two also passed the ref's pace back and forth. | The new owner repays its lender, and the lender stops serving it. |
| 115047, 169103 | A catch took a task whose parent no attach reached, so the pause decided the parent's `wait`. | A hold from an unmarked child orders its parent's `wait`. |

The last fix covers only a parent that waits on its own child while that is held. The attach's limit stays in the manual.

Those are the seeds that the fixes were made on, so that is no estimate of what is left. Seeds 200,000 to 299,999 had four more failures.
[Three of them](51-the-fence-and-finally.md) were a stranded step and a flaw in the model that hid a real fault. In 288018 a task that was paused in a `get`
was given up when the ref's maker was lost. The read now waits for the resume (26fce15).

## A million at a time

Each row is a million seeds that no fix had been made on, which take 3 to 8 minutes on 8 shared cores. The checks changed between the rows too, both ways.

| from seed | at | failures |
|---|---|---|
| 300,000 | 18fbb08 | 34 |
| 2,000,000 | 899d679 | 26 |
| 3,000,000 | 4fe2099 | 5 |
| 4,000,000 | 2ce0076 | 5 |
| 5,000,000 | 25e1b70 | 5 |
| 6,000,000 | 7dbe840 | 5 |
| 8,000,000 | afc5cd8 | 2 |
| 20,000,000 | 1d5f2e8 | 3 |
| 21,000,000 | 2b9df6f | 5 |
| 22,000,000 | af72d0f | 1 |
| 90,000,000 | 8cd202b | 2: in 90860472 the check of a step was wrong (46bb3d1), and 90026877 leaks a ref |

**No fresh million has passed.** The aim was one that did. Up to afc5cd8, each round mended most of its five, and the next found five others, mostly where several
ancestors of one paused task are retried at once. The session matched those attempts by place and by node, with a case for each order that had been seen. [Offers](90-offers.md)
replaced that design, and the last three millions have no twin, under narrower excuses and with more rules. [Storms](91-storms.md) broke a promise in 11 of 600,000
at 1d5f2e8, and in none of 400,000 at af72d0f. By the earlier rate that would be about seven, but it is one run.

The last million hold 19.7 million tasks, 268 million messages, 686,063 faults, 3.4 million stops and 85,570 adoptions. These were open when it ran:

| seed | rule | what is known |
|---|---|---|
| 22803102 at af72d0f | a step fails only for a reason | With no fault, a ref read as lost. It may be of the next row's kind. |
| 20024239 at 1d5f2e8, 21024224 at 2b9df6f | with no fault, each task runs once | A task that had outlived its parent lost a ref. In the first, its node's `Borrow` reached the owner after every other loan was repaid, which 9fdb0dd mended. |
| 20599442 at 1d5f2e8 | answers are right | A client got a crash for a result. |
| 21976786, 21428983, 21154732 at 2b9df6f | a pause decides no race, and makes no wait time out; an order that raised `MachineLost` moves nothing later | Not read here. The second was [the check's](97-the-last-seeds.md#timers-and-races). |
| storm 1003226999 at 1d5f2e8 | a paused task is never duplicated | Two replaced attempts had each paused the task. A launch went to the one that had just ended, before word of that came. [Since mended](90-offers.md#each-offer-in-turn). |

The other two failures of those millions were the check's, on passed breakpoints. These were open at afc5cd8:

| seed, at afc5cd8 unless said | rule | what is known |
|---|---|---|
| 8073139 | a paused task is never duplicated | Two sessions had attached to one job. One caught a task, whose ancestor then raised and was retried. [Two faults of that kind](91-storms.md#two-sessions) are mended. |
| 8113235 | a pause decides no race | The session left while the racing task's node was frozen, with a `follow` of the slow result on its way there. It seems to have gone first, 15 s later. [Since mended](92-credit-in-a-race.md#a-step-of-a-session-that-has-gone). |
| 6743490, 6957626 at 65dfb47 | a paused task is never duplicated | Several ancestors were retried close together. [A cause](90-offers.md) of that kind is mended. |
| 6263094 at 65dfb47 | a pause makes no task time out | A lost task's hold outlived it. [Since mended](93-what-else-waits-on-a-pause.md). |
| 6705213 at 7dbe840 | a step ends within 5 s | A link on the `follow`'s way was cut, with no detour. [Since mended](94-orders-that-run-out.md#a-cut-that-the-session-cannot-see). |
| 2522990 at 899d679 | nothing leaks | A node kept a loan after an adoption. It was not understood then. A [likely cause](88-one-value-for-a-returned-ref.md#the-leak-of-seed-2522990) is mended. |

These were mended:

| bug | fix |
|---|---|
| With no debugger: a returned task failed as lost, or [ran twice](52-two-copies-of-a-ref.md), when a node in between died. | Its heir asks the maker, and runs it only if that has lost it. |
| With no debugger: a child used up its retries on a ref that a node had lost without a word. | A second such loss retries the parent. |
| With no fault: a returned ref's pace came round through a second heir, and restarted timers under a pause. | Only the maker speaks for it. |
| After a stall, a timer rang before the hold that had come with it. | Holds go first. |
| A task that was paused in a sleep finished at once when resumed, with the whole pause to its credit, and won a race. | A fifth pace: timers stop, but it does not fall behind until the sleep ends. |
| An adopted task won a race by what it had done before. | The adopter is told its head start. |
| A task that fell behind in a wait that timed out was not shown a result in the next. | The timeout catches it up. |
| A catch whose attach failed still paused its task, which could then decide a race or get a twin. | A task is taken only once its job is attached. |
| An attach returned before a saved job's marker was saved, or left its next owner to reuse an attempt's number. | It waits for the store, and notes the number. |
| An adopted task kept its old owner's cancellation. | Only the old owner gets that. |
| A twin was launched of a task in a long step, of one that a doomed retry had orphaned, or of one whose leftover had raised. | Each stays on offer. |
| A stop from a machine already reported silent was not reported lost. A step missed a lost channel that it later needed. | Both are remembered. |
| Two words on one stop changed places. A `follow` landed on a second reader after a lost channel. | They keep their order. The arbiter hears of the possible read. |

One fix made a new bug, which took two million seeds to show: a maker that had freed a ref and borrowed it back waited for the heir that was asking it.

One change to the checks was wrong. Duplicates of caught tasks were excused if a fault came near the attach. A model-made review objected that the promise has no such
exception, and the product was fixed instead. These excuses stayed, until they were [narrowed](56-what-a-fault-excuses.md#the-same-in-the-simulation): two values of a ref in [two cases](52-two-copies-of-a-ref.md); a job whose top task has ended being split between two sessions, which is reported;
a step whose own machine has a cut link, as the model has no detours; and a timeout in a task that was paused, if faults would have fired it with no pause.

A seed names a run only at one commit, as any change in the messages draws other numbers. So these faults are pinned by scenes and by tests of the
session's engine, and a few only by the seeds of their day.
