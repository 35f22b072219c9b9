# What a pause still decides

Subject: Holds, timeouts and races

Models found these on 0.4.0, and each is a known issue with a test. The designs below were worked out against the code, and **none was built**.

## Two programs that look the same

Each pair sends the runtime the same messages at the same times, and needs opposite answers. So a fix would have to look inside the task.

| bug | one program | the other | the runtime's choice |
|---|---|---|---|
| An adopted task is charged for a stall | It computes for 3 s, and its machine stalls for 2 s | It sleeps for 5 s through that stall | Both took 5 s |
| A retry's unrelated job is held | The retry submits the next order, under that order's key | It submits the same order, whose one argument and key are a new UUID | One such job waits, as a delay is better than a second booking |
| [Own code beside a paused child](418-work-beside-a-paused-child.md) | It works | It polls, and then works | Neither is charged |

## Two promises that pull apart

**A client times out if the job's owner fell silent just before the stop.** The result would go through that owner too, so these timeouts fire with no debugger. Promise 4 wants them, and promise 3 does not.
Showing the stop only after the eviction would pass the test and change nothing for the client.

**A `Session`'s client has no clock.** Its event loop and its waits would have to stand still for a pause, and they may be what drives the session, as in a notebook. Its threads may also serve unrelated callers, which one clock would mix up.

## Fixes that are possible, and large

| bug | design | why not |
|---|---|---|
| Another submitter's job meets a deadline | Store each job's start and lag, and answer with them | It changes the log's commands and adds a row to each saved job. The end's time, which the store has, is not enough: a job that was submitted after the pause would get a false timeout |
| A freed slot decides a race | Date a task that starts in a lent slot from when the lender would have freed it | That is not known until the resume, so a result would have a value and no time, in every wait, argument and loan. Keeping the slot would stop a session at as many pauses as a node has slots |
| A task that printed a ref runs twice; an adopted task keeps its ids | Derive ids from the parent's id and the launch's turn, so that a retry has the same | Ids are unique today, and the rule that no id gets a second value rests on that. A second name for display would have to travel in every pickled ref and stored call |
| The same | Adopt anyway, if only the old side has seen the id | The new side may look later, and compare. That is a wrong answer, where today's is a second run after a failure |
