# A paused copy held production's actors and memory, and passed for its order

Subject: Records and copies

Model testers found five ways in which a copy reached production with no `allow` for it.

| how it showed | cause | fix |
|---|---|---|
| Production's next batch found its actor's name taken, or got the old state | `get_actor` gave the copy a counted handle | A copy's handle looks the actor up for each use (`_debugged/_found_actors.py`). An uncounted loan was the other choice, but every lender on the way would have had to know of it |
| Production waited for the copy's `memory=` | The copy kept that option | `Options::confine` drops it |
| Production raised `OutOfMemoryError` beside a paused copy | Paused tasks are spared | A copy with a worker of 64 MiB or more is ended first, whole, and `run_ended` says why |
| `cancel` of a ref from production's actor made no stop | Only requests were judged | A cancel of what this process has not launched is an effect |
| An order's log showed three charges, and it had a failure | A copy has its call's labels | Its lines have no labels, and its failures are not kept |

**Cost:** a paused copy can lose its actor or be ended, and a copy's task that cancels its sibling stops first. The tests are in `tests/debugger/test_copy_ends.py`.
