# Timers, and other differences that stay

Subject: Workers and their processes

**A task's timer,** [a second attempt](3358-a-timer-fired-in-a-later-task.md). If a worker leaves when a task ends with a timer pending, no timer fires in a later task, and no later task needs one. That avoids telling the two kinds apart. It was tried from within the task: 100 tasks took 1.2 s in both runs, against 0.06 and 0.03 s, with nothing to import. Any library that keeps a timer, as for a keep-alive, would cost that and its imports for each task. A module's cache would never hit, and its limiter would limit nothing. So it was not built in.

These were only reasoned about, and have still had no real attempt:

| difference | what stands in the way |
|---|---|
| Equal closures share what a library writes | The closure's number could go in the high bits of a call's index, with no new stored field. Eight readers of that index must mask it, adoption must leave it out, and a worker must load a group again for each number |
| A SQLite database in memory behind an engine | The search for connections passes over a library's thread-locals, where that one is. To learn that it has no file takes a query, and [comparing must run none](2440-connections-are-compared.md) |
| A table keyed by `id()`, and `name in sys.modules` | Each asks about the process itself |
