# State, preloading and cancels, checked from outside

Subject: Checks from outside, and users' trials

A model that wrote none of this code made the check. It ran about 50 model-written programs as a plain call, on this build and on 0.5.0, each on one node of two slots on a busy host. They used numpy, pandas, scikit-learn, scipy, matplotlib, Faker, python-dotenv, SQLAlchemy and a few small libraries made for the purpose.

## The promises, and what was found

A task gives the plain call's answer, an error, or Ray's answer where [the rule](830-one-rule-for-module-state.md) says "the worker's own".

| promise | outcome |
|---|---|
| Only a client's own tasks have run in its process, and no other client's variable reaches it | Held for `load_dotenv`, `SKLEARN_ASSUME_FINITE`, `MPLBACKEND`, `TZ` and a library that scans the environment. 0.5.0 was wrong in four such programs |
| A library is imported under the client's variables | **Broke** in a race, now mended. Open: it also sees those that were set after its import |
| Workers share no unseeded stream | Held for 13 generators. **Broke** for a library that draws from numpy's global one, as in 0.5.0. Mended |
| The listed settings are those of the launch | Held through about 35 changes between launches, with context managers, threads and late imports |
| A repeated set-up that seeds or empties raises | Held for an ORM, `to_sql` and `to_csv`, where 0.5.0 doubled or lost rows. Open: `INSERT OR REPLACE` |
| Tasks append to the client's log files | Held for 200 tasks, rotation and a file for each job. Two handlers of one file **lost every record**; mended. Open: records that the script had kept out |
| A worker that gives way costs only a repeat of its statements | Open: it can be killed in a set-up hook, and the next trusts its half-written file |
| A cancelled task's process is sound if it was in a wait | **Broke**, and 0.5.0 was right. Taken out |

## A cancel ends the process again

[The recall](1050-deadlines-and-rushes.md#a-cancel-that-keeps-the-process) took an exception from a `get` for as ordinary as a child's error. But it is a `KeyboardInterrupt`, which passes `except Exception`. And code whose children never fail has no handler at all.

| the task that was ended in `get` | next task, with the recall | 0.5.0, and now |
|---|---|---|
| A transfer of 10 out of 100 on a cached connection, with `except Exception: rollback()` | Commits the other's debit too: 80 and 10 | 90 and 10 |
| Fills a lazy table from children, and is cancelled | Sums half the table: 1 | 6 |
| The same, by `timeout=`. The next task is its own retry | 1 | 6 |
| Holds a lock with no `finally` | Finds it held | Takes it |

To raise an ordinary exception would mend only the first. To keep the process if its code writes no global needs a guess about connections and libraries. So the recall is gone. The 10 ms for short tasks went with it, as their next launch raised in the same way.

**The cost.** A client that cancels in a rush pays a process for each running task again. It had 55% of saturation on 0.5.0, and 79% or more with the recall and the newest-first order together. The order alone has not been measured. `deadline=` never used the recall.
A late task's `get` raises an ordinary error, and its process is kept, so it too can leave half a table. That is what a child's error does, and the manual now says so.

The test that counted fewer than 20 processes for 20 cancels now wants exactly 20. No outside check of that change has been made.

## A timed worker could not give way

Any message but a listed few told a worker that it had begun a task. The answer to the node's timing of slow workers came later, and was not listed. A worker that was timed before its module set a variable then kept a library that had been imported under another value. The new test fails without the one line that mends it.

The lead to it was a program whose `TMPDIR` was ignored for the third of four clients, in two runs. Three runs of a smaller program did not show that, so it is not proven to be this bug.

## Seen, with no test

- A module's `dictConfig` runs again in the worker, so after the script's `basicConfig(force=True)` tasks still write to the module's files, as in 0.5.0.
- A handler with `delay=True` gets no task's record until the client has logged one. It is printed.
- If an import names its log file by the time, a task's record is in the client's file and in the worker's.
- A logger's `disabled` does not travel.

Debugged tasks, several machines, faults and Python 3.14 were not tried.
