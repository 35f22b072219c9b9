# Heirs of a paused task

Subject: Adoption and second copies

## The problem

A task returns its child's ref, the child is paused, and the machine that the parent ran on is lost. The ref's heir then retries the child itself. The
[fifth check](117-a-fifth-check.md) broke the promise there twice: with `max_retries=0` the paused task failed, and after an attach it got a twin.

| cause | fix |
|---|---|
| An heir paid for the retry before it asked the session. | It [owes](90-offers.md#taking-a-task-back-for-as-long-as-it-takes) the retry, as after a lost channel. |
| A client has the depth of its top-level tasks, so it took itself for the parent of a task one level down. It gave that another place than the node did. | A task with no parent has its id for its place, and nothing else. Each owner had also hashed in its own names for the refs. |
| A result passed an attach on the way, so the heir never marked the task. A sweep does not ask clients. | The refs in a marked task's result are marked as they are inherited. |
| Equal calls were counted by their parent once their arguments had values. After its end the maker counted none, and the heir counted its own. | Calls with the same refs are counted as they are launched. |

The last two were found by reading the code. `test_heirs.py` and `scenes/heirs.rs` have all four.

## When to owe a retry

| option | verdict |
|---|---|
| If the task has retries left, or its hold says that it is paused | This was the rule for a lost channel. But the hold comes by way of the machine that is lost, and a stop is shown after 250 ms without it. |
| **Whenever a marked attempt may still be alive** | Chosen, and shorter. A task with no retries that is not paused now fails a round trip later, after a `retrying` event. |

The session could instead have told an heir the place, as it knows the task's id. That was not built: a caught task that is lost with its maker has no stop left to take the place from.

## Why the simulation missed them

- Every task that could return had 30 retries, and no rule said that a paused one must not fail. Plans now hand on the ref of a task with none, through one task or more, or a saved job.
- A twin was excused if any ancestor had ended before the attach. Now only those below the retried task count.
- Storms aimed at running ancestors. They now aim at the machines of ended ones too.

| with these changes | storms that broke a rule, of 20,000 from 1,300,000,000 | seeds, of 20,000 from 130,000,000 |
|---|---|---|
| before the fixes | 2: one paused task failed, and one had a twin | 0 |
| after | 0 | 0 |

So the simulation finds them, but seldom. A further 25,000 storms (from 1,302,005,000) and 25,000 seeds (from 132,005,000) broke no rule.

## What is left

- Two equal calls whose arguments are different refs with equal values, which come after their parent has ended, still share a place at their maker. If both are paused, one can get a twin. This is from reading, and was not run.
  Counting them at the maker is not enough: an heir that retries only the second would count it as the first. Counting them at launch would tie their places to the order of launches.
- A parent with no retries fails when its machine is lost. Its paused child stays paused, but no `orphaned` event says that nobody will read it.
