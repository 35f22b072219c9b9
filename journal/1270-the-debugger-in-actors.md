# The debugger in actors

Subject: Actors and resources

## The problem

22 of 43 public Ray programs use actors (model-labelled), and [the first design](1170-actors.md) stopped in none. `hopstep debug program.py` ran past every breakpoint in a method.
[A check](1191-a-check-of-actors-and-records.md) and the known issues added four faults. The gravest was that a method which read a paused task's ref held up production's calls.

## The rule

An actor that marked work has made is *private*, and stops. The first call without its session's marker makes it *shared* for good.
When an unmarked call is behind a pause, that pause is resumed. The second sentence and the third are separate, as a shared actor can wait for a paused task.

## The design

Only the chosen side of each row was built. The others were rejected by reading the code, and have no figures.

| question | chosen | rejected, and why |
|---|---|---|
| What is traced and paused? | The instance's attempt. A call's attempt carries its steps, and goes at the instance's pace. A context variable says which call a thread is serving | Each call as a running attempt. The tracer maps a thread to one attempt, and an event loop runs 1,000 calls on one thread |
| Is a caller an ancestor? | No. Its frames travel in a field of their own, only for the backtrace | The lineage. The session discards a stop below a replaced attempt, so a caller's retry would have killed the actor |
| Adoption | None for calls or instances, and no free retry | Equal calls of an actor are not interchangeable, and an orphaned instance would be a second live one |
| How does `into` learn that an actor is shared? | As the line makes the call, it asks the actor's owner, for at most 500 ms. A shared actor's call is then no candidate, so the caller pauses after its line | Letting the actor's node refuse the step. The caller has run on by then, perhaps to its end. That remains for an actor that is shared between the question and the call |
| Calls that wait for a paused constructor | The owner tells the pace to those who have asked where the actor is. One with an unmarked call answers | Each caller announcing itself. Production would pay a message for each handle with no debugger about |
| A shared actor that waits for a paused task | A *release* goes back along the path of the hold, and again every 20 ms while that lasts | Releasing only when a second call waits. The first may be behind a cancelled method |
| A method's claim of a followed argument | It waits for the arbiter, and only its own peer's later calls wait with it | Not waiting. The step would then get no snapshot |

A task pays one look at an unset variable when it prints or calls `current()`. A call of an actor pays for setting the context variable, and three tests of the agent's census.

## What was wrong at first

- **A landing was cleared on the instance and not on its call.** The call's end then failed the next `follow`.
- **An actor's clock must catch up with each call.** Otherwise a later `get(timeout=)` goes by a clock that is a whole pause behind, and runs out at once. The first version moved the clock of the actor's threads too.
  It took a slow start's lag away twice, so 0.5 s of a later pause counted against `asyncio.wait_for`. An outside check (model-made) saw that timeout fire.
  The first guess was that a detach caused it. It did not reproduce with quick imports; printing each turn's time showed the gap after a resume too.
- **A peer that asked twice where an actor was got the pace only once.** Its unmarked calls then waited on a paused constructor. [The simulation](1272-actors-in-the-simulation.md) found it.
- **A step into a dead actor's call said that it was cancelled.** It now raises `MachineLost`, with the cause. The same check found it. The first mend missed a call that had failed before the step chose it, which showed in one of six loaded runs.

## Checks

All ran on three cores of a busy host, with a development build.

| run | outcome |
|---|---|
| 39 small Ray programs, plain | All held |
| The same under `hopstep debug`, only continued | 38. The other expects a running task to lower `available_resources()`, and marked tasks take no production slot |
| Four sessions for 40 s, on serial, threaded and async actors. Each went `into` one of five calls, stepped twice and left for the reader, beside 30 other calls. In a quarter of the turns an unmarked call came at a random moment | 1,376 turns, all with right answers. All 1,032 on private actors landed on the chosen call, by the method's own `current()`. Of the other 344, 17 landed and 327 raised a step's error. No unmarked call hung |

## Speed

Two release builds, from before and after, ran alternately for 2 s a phase on those three cores. The later has other changes too, and its profile had not been trained again,
which leaves every changed function unoptimised by it. So this does not show what the change costs alone.

| calls a second | before (ee90e72a) | after (e7187718) |
|---|---|---|
| One at a time | 2,952; 3,452; 2,760; 3,442 | 2,842; 2,952; 2,760; 4,846 |
| 1,000 in flight | 98,750; 97,250; 99,500; 50,500 | 94,500; 87,250; 93,500; 50,000 |
| 4 callers, 8 actors | 113,750; 126,100; 120,700; 52,600 | 86,400; 79,600; 107,900; 54,650 |

The last row is 11% to 37% lower in three pairs of four. Whether a trained build still is has not been measured.

## Not built

- A hold from a later call to an earlier one. A `Queue.get(timeout=)` runs out while its producer is paused, which is a known issue.
- A snapshot for a `follow` that comes to a shared method's `get`. It has only the error.
- Keeping a paused actor through `kill` or its owner's loss. Records of calls.
