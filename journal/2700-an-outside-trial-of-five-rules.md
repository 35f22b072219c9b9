# An outside trial of five rules

Subject: Checks from outside, and users' trials

Model-made, by a model that wrote none of them, on c660cc3e and a busy host. Each case ran once, on a real cluster.

| rule | what was tried | result |
|---|---|---|
| [A saved job ends when its tasks have](2491-a-saved-job-ends-when-its-tasks-have.md) | 20 ways to leave a child unread, each with and without `shares_process`: from a thread, a pool, a coroutine, a callback, a finaliser or the result's own pickling; inside a `put`, an error or an actor's argument; beside an argument that fails | All 40 held |
| The same, under faults | 30 random trees, four deep, whose refs are dropped, read, returned or passed on. Two of five nodes were killed or frozen meanwhile | Every task's row was there when the job's result came |
| [A task's budget goes with it](2493-a-tasks-budget-goes-with-it.md) | A failing task's ref returned through two nodes, both killed, at seven moments. A deadline through an owner's loss, and through a restart of every node | Never more than three attempts, no number twice, and no deadline began again. If the last attempt is lost with its owner, the error is `WorkerCrashedError` and not the task's own |
| [Start-ups](2473-a-descendants-start-up.md) | Eight ways to wait for a slow import, in plain, saved and shared tasks. A parent that hangs | All 25 held |
| [No stop beside a restless copy](2474-no-stop-beside-a-restless-copy.md) | Nine kinds of copy, marked and attached | Eight stood still or had the stop refused. **A copy's subprocess worked on** beside the stop, with no event |
| [Connections are compared](2440-connections-are-compared.md) | Ten places to keep a connection | Seven raised or had the client's setting. **Three were silent:** a default argument, a bound method and a context variable's default |

A wrong guess: one run on four nodes seemed to hang. Two of its three voters had been killed, so nobody could be evicted, as the manual says. It did not on five.
