# A check of actors, resources and logs under faults

Subject: Checks from outside, and users' trials

This check is model-made, by a model that wrote none of the code. It listed the manual's promises for the features that no outsider had tried under faults, read the code behind each, and tried each suspicion with a script.
It then recorded clients under faults, on three cores of a busy host. **Reading and scripts found twelve bugs. The faults found a wider form of one of those, and a stall of the store.**

## The promises

| promise | how it was checked | outcome |
|---|---|---|
| A call runs at most once, in its caller's order, and two instances never both answer | Read; the load, with cuts and drains | Held |
| Every call ends, and one that lacks an argument holds back only its caller's | Read; scripts; the load | Broken: 1, 3, 7 |
| `ActorDiedError` means that the actor has ended | Scripts; the load | Broken: 7 |
| A drain ends, and restarts elsewhere an actor that can restart | Read; scripts; the load | Broken: 2, 4 |
| A client's ref stays readable | Scripts | Broken: 9 |
| A resource or a device has one holder, and a task goes where it is free | Read; scripts; the load | Broken: 5, 6. A saved job waited for its GPU's node through a power cut |
| A paused task is not failed or run again, and its callers wait | Read; scripts, with GPUs and in private actors | Broken: 8, 10, 11 |
| A step that cannot land says why | Scripts | Misreported: 12 |
| Logs are whole and in order while their node lives, and `--follow` goes on | Read; scripts; the load | Held. A line with no newline is lost if its worker exits abruptly |
| The web view answers beside silent nodes | Read; a script with no majority; the load | Held. Its views then take 3 to 4.5 s |
| `/healthz` and `/readyz` | Read; a script; the load | Held. The port refuses connections for about 0.3 s as an evicted node begins its next life |
| A kept job is whole, or `keep` warns or raises | Read; the load | Held |
| A pin lapses only for a harmed node, in a zone that is cut off too | Read; the load | Held. Only one cut of a zone lasted over 15 s |
| The slow start for tables delays calls and loses none | Read; the load | Held |
| `preload` changes no answer | Libraries that exit, crash, raise, hang or start a thread | Held. One that hangs delays the first task by 15 s |

## The finds

The known issues say which are still open.

| | what happened | cause | mend |
|---|---|---|---|
| 1 | A client that was suspended while it sent 300 MB stopped all of an actor's callers | The mailbox was one queue, and its head waited | Such a call holds back only its own peer's |
| 2 | A drain never ended beside a busy actor with `max_concurrency=4` | Only an idle instance moved | Its mail is kept back for 5 s in every 20 |
| 3 | With no lease and `max_task_retries=-1`, one call took 40% of a core in the node and 26% in the client | After 15 s each call failed as it came | They fail once a second: 2% and 1% |
| 4 | A drain never ended if a task there waited for a child that needed that node's resource | Placement by resources skipped draining nodes | It follows the rule for other tasks |
| 5 | 40 tasks of 20 ms with a resource took 1.31 s, and 0.83 s if pinned | They were bounced to idle nodes that lack it, and waited 100 ms there | Both take 0.85 s |
| 6 | `--gpus 4` under `CUDA_VISIBLE_DEVICES=2,3` gave each device to two tasks | Past the list, a device's name was its index | The node does not start |
| 7 | With the oldest node lost, another client's `kill(no_restart=False)` did nothing, and its calls hung for good. Its handle also gave `ActorDiedError` for a live actor | The order went by way of that node, and the caller waited for an epoch that never came | A caller forgets that with the channel. A handle whose lender is lost now asks the oldest node |
| 8 | **A paused task with a GPU ran twice** if its parent died | Its key covered the devices that its node had chosen | The key leaves them out |
| 9 | **A ref that a method had returned was lost** when the handle was dropped | Its task was abandoned with the instance | Such a task runs on. It is still lost with the actor's node |
| 10 | A drain killed an actor whose own thread was paused | It had no call, so it counted as idle | It waits |
| 11 | After a detach, `asyncio.wait_for` ran out in another call of the paused actor. It does not after a resume, or in a task | Not traced here | In 69ce324d, which this check did not try |
| 12 | `into` a call whose actor's machine had just been killed raised `TaskFinished`, not `MachineLost` | Not traced here | The same |

A task that needs a resource which a paused task holds waits, as the manual says. But timeouts on it run on, which now has a failing test too.

### Options that were not built

| find | option | why not |
|---|---|---|
| 2 | Keep the mail back until the instance is idle | A queue's blocked `get` would never have its `put` |
| 2 | Keep it back twice as long each time | Any call would be outlasted, but such a queue's stalls would grow without a limit. As built, calls of over 5 s that always overlap still hold up a drain |
| 9 | Hand the ref over, as a task's is | It would outlive the node too. But an actor may give one ref to many callers. The first one's cancel would end it for all, and none could read it while that one was suspended |

## The loads

`tests/promises/actor_run.py` is new. Six nodes in three zones each have a network namespace. Its rules have no test with a doctored record.

| run | build | size | outcome |
|---|---|---|---|
| `actor_run.py`, seed 1 | ee90e72a, release | 12,520 calls, 4 faults | Nothing broken |
| Seed 2 | With the mends of 2 to 7, development | 69,296 calls, 13 faults | A drain did not end. It rightly waited for the run's own endless task, which now makes way. Another model reviewed that change |
| Seed 2 again | 5169940f, development | 55,659 calls, 13 faults | **20 calls of one task got `ActorDiedError` for a live actor** as a node was killed, which was not the oldest. The task was the second client's. It looks like a wider form of 7 |
| `mixed_run.py`, 1242 | The same | 4,078 answers, 8 faults | Nothing broken |
| `store_run.py`, 1244 | The same | 5,444 submits, 6 episodes | Nothing broken |
| The history checker, 1243 | The same | 599 jobs, 102 stops, 16 faults | Nothing broken |
| `fault_run.py --drains`, 1241 | The same | 32,138 rows of tasks, 20 faults | **Five rules broken.** No answer was wrong, and no paused task was copied |
| `actor_run.py`, 2927, chosen for its faults of 20 s | cf3718e8, development | 29,860 calls, 5 faults | Nothing broken |
| `store_run.py`, 1245, with partitions | The same | 9,814 submits, 6 episodes | **It stalled in the last.** The record until then breaks no rule, and there was no final audit |

In that stall, all nodes started after a power cut with n3 apart, and its links were healed one by one. It served for 3 s, with another token for recovery than the rest had, was declared lost, and had not joined again 90 s later.
The leader logged that the store on n3 made no progress. It looks like the stall of [1090](1090-an-outside-check-of-zones-deadlines-and-clocks.md#findings), and was not traced here.

I sized `fault_run.py` badly: its 8 engineers and 6 nodes shared three cores with builds and the simulation, at a load average of up to 144. Its verdict stands.

| rule | rows | what the record shows |
|---|---|---|
| `no_stop_is_missed` | 34 | The five that were printed are waits of 5 s for a first stop, at the run's start. None was traced |
| `retries_do_not_run_away` | 3 | Tasks that were on their 21st to 54th attempt. In the jobs that were read, children started later than the timeouts of 1.5 s |
| `errors_are_explicit_and_have_a_cause` | 3 | One `follow`'s reader timed out for a sibling that started late. One machine was reported lost during a stall of all. One catch's match had ended, which was not traced |
| Pins | 1 | Its sibling started while the pinned node was evicted, and it started 21 s later. So it seems to have been placed then |
| Drains | 1 | The node drained in 96 s, and the command's 100 s ran out. What it waited for was not traced |

Not tried: detached actors that change owner, real GPUs, the web view in a browser, and `preload` in a node that is short of memory.
