# An outside trial of 0.7.0's features under faults

Subject: Checks from outside, and users' trials

Model-made, by a model that had written none of them. It listed the promises from the manual, and read the source only to trace a find.
The trials ran on an optimised build of 3f245687, on three busy cores of one host. A kill is `SIGKILL` of a node and its workers, a freeze is `SIGSTOP` for 3.5 to 6 s, and a blink is one of 0.5 to 2 s.

## Random faults under load

Clients wrote each request and answer to a log, and tasks each step. The log was checked afterwards.

| promise | trial | result |
|---|---|---|
| A job has one result. A key's jobs form one chain, with no retry of a success. A key never names an older job. No task of an old job runs after its retry has begun. `jobs --saved` has each job once, in its true state. Labels reach every task | 7 nodes, and nine threads of three clients that race `submit`, `if_failed`, `retry`, `job(key=)` and `cancel`. Two runs of 50 s, with 29 kills, freezes, blinks and killed clients | Held: 261 jobs, of which 152 were retries, and 2,154 answers |
| A copy changes nothing, and ends with its session | 5 nodes. Copies with children, returned refs and a restarting actor write a file and a SQLite database, and try PostgreSQL, Redis, an HTTP server, `submit` and a shared actor. 60 s of kills and freezes of nodes and of two debuggers, with no `allow` | Held: 17 copies, 34 stops before effects and 16 retries. Production's 510 writes were all there, and nothing was left 25 s later |
| `hold=` and `--max-hold` bound a caller's wait, and change no result. A slow call's snapshot has its labels | 6 nodes, and two debuggers that catch by entry, result and `slower=`, step, and never resume. A run of 60 s for each limit of 2 s, with 24 faults | 468 right answers, and 194 expiries. **Three jobs took 16 to 18 s**, and the rest under 8 |
| A task has its client's code, and no other client's state. A node with `--no-vote` has no vote or store | 12 nodes, six of them with `--no-vote`. Three services restart with new code of the same size and date. 75 s in which the cells' keeper was killed three times, and four nodes flapped | Held: 4,334 jobs of ten clients, with no error. The slowest took 2.8 s. Every quarantined node came back. A client used 6 to 10 nodes, with replacements |

A first run of the last trial is left out. Another program stalled the host's disk for over two minutes, so saving stopped, and the run ended before the stall did.

## Single cases

| case | result |
|---|---|
| A copy retries or cancels a job, cancels production's ref, puts to a `Queue`, or gets a handle from a job's result. It submits from an actor, a late thread, a callback or an exit handler, or launches from a forked child | Nothing changed |
| An allowed connection that a module caches is used by a rerun, or by the next copy. A failed copy is replayed | Each copy stopped again, and the replay wrote nothing |
| A node that shares a copy's layer is killed and restarted | The copy still saw its writes |
| A retry follows a timeout, a deadline or a cancel whose task is slow to end | It waited |
| `retry(code=)`, then the folder is removed and every node killed | The mended code ran, and the old id kept its error |
| Ten failing saved jobs lose their owner, with `max_retries=4` ([2542](2542-what-a-saved-job-has-had.md)) | Each had attempts 1 to 6, once each |
| An import appends a row, and two nodes restart ([2562](2562-an-import-appends-once.md)) | One row |
| An installed library or a variable that it reads changes between clients, also while a node is evicted | Every node had the new one |

## Finds

| find | outcome |
|---|---|
| A retry ran beside the old job's call of an actor, or its thread | [Mended](2941-what-outlives-a-job.md). A subprocess and a cancelled call stay open |
| A copy's actor or thread sent on to an allowed server after its end | [Mended](2941-what-outlives-a-job.md) |
| A paused copy held production's GPUs and resources | [Mended](2941-what-outlives-a-job.md#resources) |
| A `hold` does not bound a retry's wait for a frozen debugger, which lasts until the session expires | Open. The waiting owner may be a client, which has no lease, so it cannot detach the job as [a node does](2760-a-limit-on-pausing-production.md) |
| A saved job's record misses its submitter's file if that was just killed, or has left while another program waits for the job | Open. [2560](2560-a-saved-jobs-records.md) counts both as listeners. To ignore a reader would double the records of one that has the same handler |
| After `cancel --client` of a silent client, a retry of its jobs is refused, by the source for two minutes | Open. The retry keeps that client's id, which is barred |

`get_if_exists=True` raises `PermissionError` in a copy even if the actor exists. That is within the manual, and was left.

**Not tried:** cut links, a lost zone, many spot machines at once, a witness, other users, the terminal and editors, and journal entries 2540, 2541, 2561, 2563 and 2580 to 2582.
