# A check of pauses beside deadlines and drains

Subject: Checks from outside, and users' trials

A model that wrote none of the code tested da515c39. Each find showed in three runs of three, and passed with its trigger left out. **All are open.** The causes were read, and no patch has confirmed them.
The tests are in `test_known_paused_deadlines.py` and `test_known_steps.py`.

| find | likely cause |
|---|---|
| **Wrong answer.** A retry adopts a paused task that had missed its deadline. Its launches still fail as late, so the job returns a fallback | `take_late` sets `due` to zero. `adopt` neither refuses such an attempt nor gives it the new deadline. Refusing is safer |
| **Wrong answer.** After a parent's crash, work of 4 s meets `deadline=3` | `HeadStart` does not shorten the adopting launch's deadline, as `shorten_deadline` does for a survivor |
| **Wrong answer.** A task that waits for a paused task and one of 4 s meets `deadline=1.5` | `time_taken_from_task` gives back the larger of the hold and the lag. Nothing checks the result's own time, as `is_overdue` does |
| A future's timeout, or a poll, that begins after the resume runs out | For polls, `note_poll` goes by `is_behind_a_pause`. For futures it is not traced |
| An unmarked task's `get(child.remote(ref), timeout=)` after the resume runs out | `shift_waiter` returns early for an argument that is late but at the normal pace |
| So does a client's `asyncio.wait_for`, and a `get` on the session's thread | `_held_awaits.py` moves timers only during a hold. `holds_out` is false for `drives_session` |
| A catch of a task whose parent has ended leaves an ancestor's deadline running | `inherit_options` and `take_below` look only for a `timeout` |
| A child's inherited deadline passes while its parent is paused | Holds go only up, and each child counts its own copy |
| **Hang.** A `follow` never ends if a node declines its reader for a package's version | `end_step_of` has no case for `Verdict::Declined` |
| A late saved job that still runs cannot be attached | `refuse_attach` gives `Finished` once the error is saved, and `was_passed_by` skips depth 0 |
| A clean drain fails a `follow` with `MachineLost` | The node stays in the step's `depends`, and the session takes any leaving for a loss |

**What held,** in one run each: deadlines across killed nodes and a frozen zone, pauses through a rolling restart, cancels with adoptions, and three sessions' catches.

**Leads.** `into` and `pause` may hang as that `follow` does. `into` from a draining node landed its child there. Moved tasks under load, lossy links, memory budgets and a session's expiry were not tried.
