# An outside check of module state, files and versions

Subject: Module state

A model that wrote none of the code made this check, its programs and its finds. All of it ran on Python 3.11, with a debug build on a busy host.

**The promises.** A task gives the plain call's answer, or an error whose remedy works, or Ray's answer where the rule says "the worker's own". What was right on 0.5.0 stays right or raises. No row is lost. What no task names stays at home. `explain` tells the truth. No task uses another minor version of a package.

## Programs

87 new programs used pydantic, SQLAlchemy, Django, Flask, click, requests, loguru, structlog, pandas, scikit-learn, jinja2, cachetools and others. Each ran as plain calls and as tasks, and on 0.5.0 if those differed.
Most were written after reading the code, to hit its weak places, so the counts are no rate for ordinary programs. Ray was not run: "Ray's answer" is reasoned.

| | as the plain call | error | silently different |
|---|---|---|---|
| at first | 20 | 42 | 25, of which 22 were right on 0.5.0 |
| after the fixes | 24 | 51 | 12 |

All 51 errors are `StateError`s. For 40, the harness added the `share` that the error names, and got the plain call's answer. Nine are about files, and two about a value that cannot be pickled. Their remedies were not tried.

Seven of the 12 are bugs, and known issues. In five a client's setting is dropped, and in two a repeated set-up loses or doubles a database's rows. Six of those were right on 0.5.0.
The rule allows the other five: a table of ids that both sides add to, a cached `mkdtemp`, settings cached under a variable that is gone since, Django configured in code, and a global that an earlier task wrote. The first three were right on 0.5.0.

Twelve more programs tried `explain`, `per_worker` and files. They found these, which now raise:

- `per_worker("m.late.token")` sent the token if `m.late` was made after the import, while `explain` called it the worker's own.
- Sharing a file that was open with `"r+"`, as an error advised, gave tasks cloudpickle's copy in memory. Their rows vanished.
- A mode chosen by a count of calls, and a set-up that ran before `import hopstep`, each emptied the client's file.

**Why the rest stay open.** The conflict check reads the client's code, and does not watch its writes. So it misses a write that a library makes. Counting every library call as a write was not built, as the narrower form already refuses `prices().to_csv(path)` for no reason.

## Under load

Three nodes ran tasks, children and saved jobs. Four settings changed every 90 calls. For 50 s, workers and nodes were killed and nodes were frozen. Each answer was compared with the plain call's at its launch. The client and the tasks each wrote a row for every call, to a file that an import opens with `"w"`.

| build | calls (saved jobs) | faults | wrong or failed | rows lost |
|---|---|---|---|---|
| at first, seed 1 | 5,580 (248) | 15 | 0 | **210** |
| mended, seed 1 | 7,560 (336) | 15 | 0 | 0 |
| mended, seed 2 | 13,050 (580) | 13 | 0 | 0 |

The cause was a race as a worker began to append ([845](845-a-worker-spares-the-clients-files.md)). No small program showed it.

## A first launch

Seconds of the client's CPU, in one run each, with a real package as the program's own code.

| | 0.5.0 | the walk in Python | the walk in Rust |
|---|---|---|---|
| sqlparse | 0.8 | 17.6 | 0.6 |
| jinja2 | 1.4 | 9.1 | 2.3 |
| pygments | 2.8 | 8.5 | 2.2 |

With sympy, neither of the first two launched within 70 s, and the third was not tried.

## Versions

A client with pandas 2.2 and other old packages ran 21 cases on nodes with pandas 3.1. They covered saved jobs, children, threads, the hook, `python -c`, a patch version and `allow_versions`. None broke a promise.
