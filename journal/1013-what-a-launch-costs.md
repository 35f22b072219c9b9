# What a launch costs

Subject: Speed and its measurement

## The problem

One client launched about 167,000 empty tasks a second, where 0.3.0 did 880,000. [The rule](830-one-rule-for-module-state.md) had taken hopstep's own Python out of a launch, and gained little. Nobody had profiled it.

## The profile

`perf` on a release build, of a script that imports numpy and `decimal`, with one small module. The shares are of the time inside `.remote()`, and overlap a little.

| | share |
|---|---|
| The check of state and settings | 81% |
| `numpy.geterr()`, which is Python, and builds a dict | about 25% |
| `setlocale(LC_ALL)`, decoding its answer to a string | 13% |
| `os.getcwd()` | 13% |
| Comparing the probes' new tuples, lists and dicts with the old | 11% |
| The watch on globals, variables and loggers | 9% |

The hooks had become a list of native calls, but the same calls, and each built a Python object only to compare it. The cost was never the interpreter's.
That build took 6.4 µs a launch (median), 10.0 with numpy, and 1.65 with `module_state="fresh"`. 0.5.0 took 8.1 and 11.5.

A new test found more. A launch that was given a ref ran Python to look for changed constants, and so did a task's launch with a ref. A task's begin made three Python calls. And `os.environ["X"] = ...` in the script's text counted as a library's option, with a probe of its own.

## What was done

| setting | now |
|---|---|
| The locale | libc's own string is compared |
| The folder | It is read only once the audit hook has heard `os.chdir`. The flag stays set, as the event comes before the change |
| Warning filters, the recursion limit, the counts of modules and texts | Read in place |
| `decimal` | Seven attributes, against a copy's |
| numpy 2's error modes | The identity of the object in its context variable |
| Environment variables | The dict's version |

Rust makes a task's turn, and gives a script's classes back to their pickle. Python runs at a task's begin only while something is left to do, or if the client has set something that a task could undo: warning filters, `decimal`, `seterr`, the recursion limit or a library's option.

## Results

CPU time of the launching thread or the worker, in µs. Each cell is the worst of three medians, old and new in turn. These are **development builds** on three cores, on a host with a load of 90 to 190. The changes were not timed one by one; the profile has each one's share.

| | before | after |
|---|---|---|
| A launch | 10.0 | 5.7 |
| With numpy and `decimal` | 13.7 | 5.9 |
| With `module_state="fresh"`, which checks nothing | 3.8 | 4.0 |
| With a ref as its argument | 18.0 | 6.9 |
| An empty task in its worker | 11.3 | 7.7 |

So the state's part went from 5 to 6 µs to 0.5 to 1.7, and with numpy from about 9 to about 2. The last row is within the noise of its best rounds, which were 6.5 to 7.1 before and 4.2 to 6.2 after. No release build of the new code was timed.

In the new profile the checks are 30% of `.remote()`, and the client's driver thread takes four times as long as all of that call. It is the next limit on one client.

## The size of the package

The aim of 7,300 lines of Python is missed, and the checks of [1010](1010-a-repeated-set-up-at-its-effect.md) added about 450 to the 11,400.
To find what the rule had made needless, the tests of state ran under a line counter, in clients and workers. In the folders for modules, settings and files, they entered all but twelve functions, of under 60 lines together. Those handle rare failures, and none is dead. What is left carries values, which the rule does not replace.
Two readers of bytecode in Python, for closures and for computed imports, gave way to the one in Rust. The next cut would be the 300 lines that trace which variable a global was made from. Programs that are right today would then raise, so they stay.
