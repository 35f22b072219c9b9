# The last outside check of 0.6.0

Subject: Checks from outside, and users' trials

This check is model-made, by a model that wrote none of the code and changed none. It used release wheels that pip had installed, on six cores of a busy host, whose load average was 36 to 322 on 32 cores.
One load ran at a time, with small scripts beside it. **No saved result was lost, and no task gave a wrong value. One load failed, and scripts found three more bugs. After the mends, two of four loads failed, by one row each.**

## The promises

| promise | how it was checked | outcome |
|---|---|---|
| 2 to 5: exact landings, harmless pauses, no trace, and reported crashes | `fault_run.py`, `mixed_run.py`, the history checker and its deadlines | Held |
| 6 to 8: production is apart, a task keeps its process's state, and who gets no backup | `fault_run.py` | Held |
| No confirmed result is lost | `store_run.py` | Held |
| [A vote belongs to one store](1250-a-vote-belongs-to-one-store.md) | Read; `store_run.py` with old folders put back | Held |
| Calls of actors, resources, pins, logs and probes, as [1240](1240-a-check-of-actors-resources-and-logs-under-faults.md) lists them | `actor_run.py` | Broken: 3 |
| A detached actor keeps its state, name and handles when its owner is lost | Read; scripts that kill, freeze and restart the owner, and stop four nodes in turn | Broken: 2. Handles held |
| `kill` ends an actor | Read; scripts | Broken: 1 |
| A log record reaches each handler once, before the result | Read; retries of tasks and saved jobs; 2,902 records through a kill, a freeze and a lost gateway | Broken: 4. Under the faults none came twice, and none of an attempt that answered was late |
| Tasks run in `py_executable` | Read; children, saved jobs, actors, a pause, a record's replay, an heir's restart and a power cut | Held |
| `tasks --all` says what it lacks | Read; 48 recorded jobs, with a node lost and then back | Held: all 38 lists that shrank named the node. A call of an actor counts as a task that the list lacks |
| No task inherits [an alert node's](1202-an-alert-node-after-all.md) policy | Read; `sched_getattr` in 1,198 tasks and 40 processes | Held, but the node was alert in only 3% of the samples |

Not checked: the two limits of 3%, fair shares, syncs, retention, and pauses of many minutes.

## The loads

All are of 81d062f7, except the first.

| run | seed | size | verdict |
|---|---|---|---|
| The history checker's deadlines, on e7187718 | 129001 | 112 deadlines | Passed |
| The same | 129011 | 102 deadlines | Passed |
| The history checker, unchanged | 129006 | 1,000 jobs, 146 stops, 18 faults | Passed |
| `fault_run.py` | 129002 | 145 pauses, 22 faults | Passed |
| `fault_run.py --drains` | 129005 | 267 pauses, 22 faults, 6 drains | Passed |
| `mixed_run.py` | 129007 | 3,830 answers, 9 faults | Passed |
| `store_run.py`, with every kind and two partitions | 129004 | 3,746 submits, 7 episodes | Passed |
| `store_run.py`, with old folders | 129008 | 6,923 submits, 8 episodes | Passed |
| `actor_run.py` | 129003 | 39,020 calls, 9 faults | **Failed** two rules, in three rows: find 3 |

For the old folders, a script gave `store_run.py` another kind of episode. Each name had two data folders, and one or two voters changed between them by a rename, two or three times in a row, while some or all nodes were down.
129005 and 129006 each failed once to start, before any node ran, as I had given one a missing folder and the other a used one.

## The finds

| | what happened | cause | mend |
|---|---|---|---|
| 1 | A `kill` of a detached actor was lost if its owner had just died or frozen. The killer got `ActorDiedError`, while the actor kept its name and answered a new client | The order was sent once, to the owner | d6f40754 keeps it until it is confirmed. It is still lost if the client ends first |
| 2 | **A live detached actor lost its state.** After the loss of its second owner, `get_actor` raised. With a constructor's argument of 20 MB, `get_if_exists=True` made a new actor under its name | Only the registrar's own loss made names wait for an heir | d6f40754 |
| 3 | As four of six nodes thawed after 20 s, `get_actor` raised for three actors of a live client. A script met it once in 1,078 look-ups | By reading, the registrar dropped an owner's names with its channel | cb92d06e, in part. The mend of 2 had left clients out |
| 4 | A log record reached none of the client's own handlers if its `extra` had a cycle, or a dict with dates or tuples as keys | JSON's `default` covers neither | 7adfb5c6 |

## After the mends

These are of 1d37dbe5. They ran side by side, each on four to six cores of its own, at a load average of up to 52.

| run | seed | size | verdict |
|---|---|---|---|
| `actor_run.py` | 129003, which had failed | 39,319 calls, 9 faults | Passed |
| `actor_run.py` | 129012 | 44,380 calls, 11 faults | **Failed** `only_a_lost_record_raises`, in one row |
| `store_run.py`, with partitions | 1245, which had stalled | 5,436 submits, 6 episodes | Passed |
| `fault_run.py` | 129010 | 134 pauses, 22 faults | **Failed** `commands_answer_in_time`, in one row |

Neither failed run was repeated, and no rule was changed.

- **Find 3 is not wholly mended.** In 129012, a turn that began with a freeze of four nodes got `ValueError` from `get_actor` at the thaw, 20 s later. The actor restarted 0.1 s after that. The cause is not traced. The script of find 3 had 1,600 answers of 1,600.
- **In 129010, a saved job's `cancel()` took 7.3 s.** It was sent while all six nodes were frozen, and returned 0.6 s after the thaw. The job was cancelled, and its paused task stayed paused.
  The rule gives it the 5 s of a debugger's command, though it needs the store, and promise 2 bounds only steps. So the rule may be too wide. Its verdict stands.
- The scripts of finds 1, 2 and 4 now pass, but for one: a `kill` that `shutdown` follows at once is still lost with the owner. It has no test, as an eviction that comes before the client's end would hide it.

The history checker, `mixed_run.py` and the drains of `fault_run.py` were not repeated. No load had more than six nodes, so none reached the new rule for far neighbours.
