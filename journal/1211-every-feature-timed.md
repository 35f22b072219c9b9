# Every feature timed, and a cheaper launch

Subject: Speed and its measurement

**Problem.** `wide.py` had not run since 0.3.0. It had no case for actors, deadlines, catches, snapshots, records, logs, stacks, backups, the web view, the terminal or an editor.

Its old cases ran unchanged. The new ones check their answers, and most have a small and a large size. [The manual](3100-the-manuals-figures-of-earlier-builds.md#each-feature) has the figures. No new feature stood out as slow: the worst gaps are in launching and starting tasks.

| gap, the worst first | cause | outcome |
|---|---|---|
| A recursion takes 6.4 ms a level, and a chain of arguments 0.2 | Each waiting task has a process. The kernel has 60% of the profile, with page tables and faults at its top | Left. It is the price of [a process for each task](120-a-process-for-each-task.md) |
| An instance of a script's class takes 608 µs there and back, and a number 5 | The class is in every pickle. CPython has 73% of the profile | Left. [A cache](69-script-classes.md) was ten times faster, and gave stale answers |
| Marked pure Python is 7 times slower on 3.11 | Tracing | Left. It was the same in 0.3.0 |
| A `get` of a ready ref took 4 to 6 times as long after a session | A wake-up for each wait | [Mended](1210-the-cost-with-no-session.md) |
| A new client's first task, with 5,000 functions of its own, takes 181 ms on a busy host. It took 69 in 0.5.0 | `find_own` reads every function's bytecode, for 89 ms | **Open, and new in 0.6.0.** `starts.py` showed it last of all. What it learns could be kept on disk, by each module's text |
| `async` parents run at 0.44 of plain ones | [See the aims](1212-measuring-0.6.0.md#the-aims) | Left |
| A launch took 1.5 µs if the program had imported `decimal`, and else 0.9 | Seven attributes of the context were read and compared | Mended, below |

## The check of `decimal`

I had blamed the client's thread for the missed aim on launches. That thread does limit a long fan-out, at about 5 µs a task, and its hottest instructions are first touches of hash tables' entries. But a burst of 10,000 fits in the mailbox, and does not wait for it.
The profile of the launching thread showed string comparisons in `decimal`'s `getattr`. My timing script had imported `statistics`, which imports `decimal`. So does pandas.

| option | verdict |
|---|---|
| Read the fields of libmpdec's structure | It needs the layout for each version of Python |
| Hear of changes | The type is native, and has no hook |
| **Compare the context's bytes with those of the last one that passed** | Chosen. It needs only the type's size. Any difference, such as a new flag, leads to the old check |

| µs of the launching thread, three runs in turn | before | after |
|---|---|---|
| with `decimal` | 2.16, 2.22, 2.16 | 1.65, 1.61, 1.71 |
| without | 1.57, 1.60, 1.54 | 1.60, 1.46, 1.53 |

These are optimised builds without LTO, on a host with a load of 130. Threads that take turns at launching each have a context, so they pay the old price and a copy of about 100 bytes. That was not timed.
A test changes each setting in place between launches.
