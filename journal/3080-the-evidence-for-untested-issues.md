# The evidence for the known issues that have no test

Subject: Checks from outside, and users' trials

**Problem.** The README had 5,577 words, of which over 4,000 were known issues, and a second page had the lesser ones. A model-made trial of the manual as a new user said that this would end most evaluations.
The entries with no test read as a diary: "once", "not traced", "only read".

**Decision.** [One page](../docs/known-issues.md) has every open bug, as a statement of what can happen today. An entry with no test stands under the table of its own kind, so a loss is not listed below a slow start.
The README has a line for each family. What is known about each untested entry, and how weak that is, moved here.

| option | verdict |
|---|---|
| Generate the page from the tests' reasons | Not built. A reason gives the cause, for whoever mends the bug, such as "its will is in three nodes' memory". A user needs the trigger and the way round |
| Halve the page, as a review had planned | Not done. Rows were already too compressed to read, and many joined unrelated bugs. They were split and spelt out, so the page is longer than the two that it replaces |
| **Write the rows out, and test it against the marks** | Chosen |

**What the test found.** Eleven expected failures were named on neither page. One row sent the reader to [1022](1022-what-no-design-takes-out-of-a-pause.md) for them. They now have rows.
The test reads marks from pytest's own collection. It cannot see a mark that a test applies as it runs, which one does, nor the Rust tests that pin a bug. For those it checks only that the named test exists.

## Seen in a run

| entry | evidence |
|---|---|
| A cancel is missed by a node that is cut off | One task ran for 4.3 s past "Cancelled" |
| A returned ref's task runs again | Once, after its client was frozen for 24 s |
| A subclass of a psycopg2 error, a retry that is charged to a dying worker, and an opcode tracer on 3.14 | [Testers' leads](2007-the-last-testers.md#leads), which were not followed up |
| A saved job's log record is lost | [2905](2905-only-the-submitter-listens.md) |
| A late `cancel` reads the child's error | One seed, in [2921](2921-nineteen-seeds.md) |
| A backup attempt runs on beside a stop | One of [eight seeds](2963-a-count-of-seeds.md) in 150,000. The other seven were not traced |
| Two saved jobs stay held | Once, they had not ended 30 s after the debugger left. It [could not be reproduced](2925-old-leads-tried-again.md) |
| A debugged script is left running | Twice, after a run of the tests. Not traced |
| A `next` after an `into` raises | In two recorded runs. Not traced |
| A catch drops matches with no event | Once, in a split network |
| A logpoint fires for a statement that has not run | Twice, on Python 3.11 |
| Nodes fail to join after a power cut | Once, four of six had not joined 90 s after the links were healed. [A likely cause](1252-an-interim-group-beside-the-real-one.md) is mended |
| A drain's false "was stopped", and `up --workers` | Once each. Neither was tried again |
| Nodes and clients grow | [Thirty minutes under faults](1232-a-soak.md): nodes by 0.4 to 1 MiB a minute, and a client with 37 threads from 55 to 93 MiB. In [a later run](2842-six-hundred-clients-and-a-soak.md) voters grew by 0.1 |
| Voters evict live nodes among 2,000 | [In an unreleased build](1308-recorded-runs-and-old-reports.md#the-reports), with one core each, where five large fault runs also broke rules. [The cure](2601-joiners-wait-behind-members.md) let nodes in slowly on one host with starved voters. It has [since run](2960-real-machines-with-cells.md) on real machines with voters of two cores |
| The leader changes among 5,000 | With [stand-ins for nodes](1042-voters-at-two-thousand-nodes.md) |
| Tables hold jobs up, and pinned tasks wait for a voter | [476 real machines](2960-real-machines-with-cells.md): 24 new tables of 100 MB held jobs up for 10 to 30 s |
| Sixty sessions' first stops are slow | Up to twice as long as 0.6.0's. Not traced |
| The 3% | When this was written, tasks that do nothing lost 3.5 to 7.5%, and production's p99 rose by 6 to 22% beside 60 pauses. Sixty cold sessions [doubled it](2006-the-two-promises-of-3-percent.md) on 0.5.0 |

These figures are of development builds on one busy host: [a slow import](1663-stalls-that-were-tried-again.md), [600 clients](2842-six-hundred-clients-and-a-soak.md), [a rush](2880-jobs-that-can-end-in-time.md#what-is-left),
[one launcher](1060-tasks-that-wait-while-slots-are-free.md), [a slow machine](1061-a-machine-that-is-alive-but-slow.md), [a catch's cost](945-catching-by-line-and-result.md) and [standing catches](1073-a-standing-catch.md), whose aim is 0.2% of a core. The slow detach was not traced.

## Only read in the code

| entry | source |
|---|---|
| An unread task is lost with the holder of a returned ref | [2280](2280-a-ref-that-was-handed-back.md), [2281](2281-a-drain-lost-an-unread-task.md) |
| `retry` misses work in an existing process | [2906](2906-a-retry-beside-a-subprocess-or-a-cancelled-call.md) |
| Duplicates of a paused task | [1923](1923-copies-and-adoptions-that-stay-open.md), whose older leads were not tried again |
| A `follow` passes a joining node, and a step's error takes 8 s | [2925](2925-old-leads-tried-again.md) says why nothing was built |
| A task starts again after a shutdown | Only read |

Nine more entries came from sentences in other pages of the manual, which were being shortened: two on the witness, and one each on old backups, the audit log, a preloaded library's time, done-callbacks, resources, a shared async actor and `torch.compile`. None was run.
The debugger's page also said that a catch misses a `functools.partial`. That was out of date, as `test_a_catch_takes_a_partial_of_its_function` shows.

For the other entries the old lists named no source, and none was looked for.
