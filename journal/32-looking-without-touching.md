# Looking at values without changing the job

Subject: Looking at values

Figures are medians with the tracer alone, on a shared AMD EPYC virtual machine, for Python 3.11 to 3.14.

| | time |
|---|---|
| Locals, one of them a list of a million integers, in place | 0.3 to 0.9 ms |
| `d['km'] * 2`, in place | 0.04 to 0.14 ms |
| `max(d)`, in the forked copy | 7 to 10 ms (10 to 16 with the machine overloaded twice over) |
| A bare `os.fork()` and one byte back, for comparison | 3.3 ms |
| Recording the launching frame, for each marked launch | 11 µs |

A fork for everything would be the least code, but it is a hundred times slower, far too slow for a condition, and
`catch` must not fork production at all. So a small evaluator walks Python's own syntax tree, and gives up at the first step that
could reach user code. The cases that are easy to miss, each now a test: a plain key looked up in a dict that also has a
user's object as a key (a hash collision calls its `__eq__`), a list compared that holds one, and `2 in generator`.

The copy's 4 ms over a bare fork are spread thin: reading `/proc/self/maps` to find shared memory, installing the seccomp filter, and Python's
own reset after a fork.

## The fork

It is a bare `clone` with no exit signal. No at-fork handler runs in the job's process, the job gets no `SIGCHLD`,
and its `os.wait()` cannot see the copy. Python's after-fork hooks run in the copy once it is confined.
The parked thread does the forking, so expressions see its thread-locals and context variables.

OpenBLAS showed why its handler must be skipped. The test that expected `os.fork()` *inside* the copy to be refused
timed out instead, and passed with `OPENBLAS_NUM_THREADS=1`. The time limit contained it.

The first allow-list had `newfstatat` but not the old `stat`. Our 3.11 build never calls that, and the 3.12 to 3.14 builds do, so there
`import` in an expression found no module. It only showed in real workers, which have imported less than the test process.

The confinement is against mistakes, not against an engineer with `ctypes`, who may already run any code as a task.
Files can be opened for reading, as lazy imports need that. An audit hook refuses pipes and devices
([75](75-assumptions.md)).

## `f_locals` is not harmless

The first version read `f_locals`, and then removed the snapshot's entries so that it would keep no ref alive. Rereading
it showed a worse fault. Before 3.13 that snapshot *is* the dict that `locals()` returned to the task, and each marked launch
records its frames. So a task that loops over `locals()` while it launches would see the dict grow, with no breakpoint set.
Variables are now read with `PyFrame_GetVar`. 3.11 lacks it, so there they come from the frame's slots, whose layout is
checked on each read. That is the only place that depends on a CPython structure.
