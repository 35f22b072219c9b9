# The testers' scripts after the fixes

Subject: Checks from outside, and users' trials

Model testers wrote 193 failing scripts against c717e058. Each ran once more on a development build after entries 3150 to 3508, beside heavy load. Scripts whose nodes are on several hosts were given `--no-witness`.

| outcome | scripts |
|---|---|
| passed | 170 |
| still show their bug | 21 |
| not run: one needs Python 3.14, and one needs a hundred nodes | 2 |

One pass proves little for a race. `queued_task_starts_after_its_deadline_when_its_node_thaws` passed with no fix, and stays among the open bugs.

Seven new model testers wrote 73 more scripts.

| the testers' part | finds | caused by the fixes | still open |
|---|---|---|---|
| The runtime and the debugger under faults | 12 | | 1, whose script passes only narrowly |
| Clients and libraries | 15 | | 1 |
| The operator's tools and bad disks | 9 | | 1 |
| The fixes to actors, resumes and pins | 8 | 8 | 0 |
| The fixes to the store | 4 | 1 | 0 |
| The fixes to ordinary programs | 11 | 11 | 2, and one fix was undone |
| The fixes to copies, `--code` and adoption | 14 | 8 | 14 |

So 28 of the 37 finds in the fixes were new bugs, and the project's own tests had caught none of them. Most were in guards that judge a user's program, and ordinary use showed them within minutes.

No tester has tried the fixes to saved jobs (3450 to 3463), to wide waits and queues (3151 to 3154), or the repairs that followed these finds.

Of 100,000 fresh seeds of the simulation, 4 broke a rule. They are among the known seeds, and two of them are new and have not been read. One of two fault runs with an outside checker, both in the middle of these changes, found two values that were made 0.7 s after their deadlines. That is not traced.

The test of 1,000 stops and the pinned test after it ([3150](3150-bursts-take-turns.md)) passed together 21 times of 21, each pair on one core with a busy process.
