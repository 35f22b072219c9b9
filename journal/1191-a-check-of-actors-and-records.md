# A check of actors, records and logs

Subject: Checks from outside, and users' trials

This check is model-made, by a model that wrote none of the code. It listed the manual's promises, read the code behind the gravest, and tried each suspicion with a short script.
It then recorded clients under faults. All of it ran on three cores of a busy host, with a debug build. Every find came from reading and scripts, and none from the faults.

## The promises

| promise | how it was checked | outcome |
|---|---|---|
| A call runs at most once, in its caller's order | Read; the load | Held |
| Two instances never both answer | Read; the load | Held |
| Every call ends | Read; scripts; the load | Broken: 1 |
| An actor lives while it has a handle and an owner, and `ActorDiedError` means that it has ended | Scripts | Broken: 2, 3. It held through a client's freeze of 25 s |
| No debugger stops an actor | Scripts: a catch, a pause and a `follow` at a method's child | Broken: 4. Misreported: 7 |
| A run from a record changes nothing outside | Read; scripts | Broken: 6. It did not call an actor again |
| It says when it differs | Scripts with `get_actor` and `random.getstate` | Held. Neither is recorded, and it says that the run differs |
| Recording changes no answer, and a record has the answer that was given | Read; the load | Held |
| Nobody sees another's records, logs or named actors | Read; two users' credentials | Held |
| `hopstep logs ID` gives what a task printed | Scripts | Broken for a method's call: 5 |
| The web view needs its token and a loopback host name | Only read | No fault seen |

## The finds

The known issues say which are still open.

1. A caller's limit of 1,024 calls or 64 MiB counted calls that had started. So four blocked `put`s of 17 MiB kept a `Queue`'s `get` from being sent.
2. A handle from `get_actor` was borrowed by way of the oldest node. If that was lost before the first call, a live actor gave `ActorDiedError`.
3. An actor ended when a node was lost whose task had once passed on its only handle.
4. A catch that matched a method's descendant held it until the session ended, with no stop and no event.
5. A method's lines are kept under its actor's id, so the call's id finds none.
6. A run from a record unpickled its arguments before it was confined. A `__setstate__` that opens a file with `"w"` emptied what production had written.
7. A `follow` whose reader is a method's child raises `MachineLost`, though no machine is lost. The reader runs on.

In 4, the session attaches to the match's job and renews the match until the marks reach it. Marks are refused at an actor, so they never did.
Now the tenant, which children inherit anyway, has a bit for an actor's work, and no catch is tested on such a task. It shares a byte with the other flags, and is not stored.
Having the session give up when an attach ends short was not built: it would still hold each match for a round trip.

## The load

Five nodes had three kills and three freezes of 7 s. Eight threads called four restarting actors, of which two had retries, and each instance logged what it ran.
Eight more ran jobs of five tasks with `record=True`, which read clocks and random numbers.

| | before the mend of 4 | after it |
|---|---|---|
| Calls; those that raised `ActorUnavailableError`, all with no retries | 67,790; 60 | 65,700; 80 |
| Calls that ran twice, were out of order, hung, or were answered by a replaced instance | 0 | 0 |
| Jobs; wrong or failed | 66,644; 0 | 62,159; 0 |
| Of 150 jobs, those whose record had the client's answer; another answer | 57; 0 | 72; 0 |
| Those whose listing or opening raised `MachineLost`; with no row for the top task | 92; 1 | 78; 0 |
| Jobs that were opened; those that differed | 7; 0 | 9; 0 |

Every node was harmed in turn, so many records were lost with theirs. The one job with no top row was not looked into.
A third run had the mends of 1, 2, 3, 4 and 6. Nothing was broken in its 73,190 calls and 91,705 jobs, and the scripts for 1, 2, 3 and 6 no longer showed their bugs.

Not tried: cut links, drains, GPUs and resources, kept files, and the web view in a browser.
