# Counts, a deploy and spot machines in the benchmark

Subject: Scale

**Problem.** The targets for large clusters are partly counts: a client's nodes, the copies of a value, and new processes. Only scripts with traffic of their own measured them, and the benchmark's traffic must stay comparable with earlier releases'.

| source of the counts | verdict |
|---|---|
| Each price names its nodes and processes | It changes every result's size and the tasks' work. Not built. |
| The metrics page | Nodes serve it only on request, and it knows no clients. Not built. |
| A node's received bytes, over a table's size | Tasks' own values and relayed packets are in that too. Not built. |
| **`hopstep top --json`, with a few more fields** | Chosen. It runs before the warm-up and after the end, so a short plain run has no look inside it. |

What a client fills is the CPU time in its task code, in its busiest second. That leaves out the runtime's share, so it errs towards a stricter aim.
A copy counts when its first piece arrives, so one that is sent twice counts twice even if the second is dropped. A value with refs inside travels another way, and is not counted.

In a deploy the successor's process has drawn its orders and made its table beforehand. Otherwise the benchmark would time its own preparation. It connects and puts the table at its turn, and the jobs that are due meanwhile wait.

## Late stops in the history checker

`no_stop_is_missed` broke in many large runs, mostly for stops that came after a slow start. It is now two rules, which divide its findings between them: a wait belongs to `no_stop_comes_late` if the engineer waited on and got a stop,
and all else to `no_stop_fails_to_come`. On the 198 doctored records of the checker's tests, the old rule and the two together found the same 14 rows.
