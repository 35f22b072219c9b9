# One rule for module state

Subject: Module state

## The problem

0.5.0 promised that a task computes what the plain call would. No design can keep that:

```py
def start():
    global ON
    library.call()
    ON = True
```

If the call registers a codec, a worker must repeat it, and `ON` must stay at home. If it opens a billing period, the worker must not, and `ON` must travel. The text and the heap can be the same in both.
0.5.0 guessed from names such as `register` and `join`. That left 40 rows of known issues, and it got 15 of 40 ordinary lazy set-ups wrong, all of which Ray gets right.

## The options

An earlier study ran stand-ins for three rules on model-written programs. Each cell is: as the plain call / explicit error / other failure / silently different.

| programs | 0.5.0 | Ray's rule | tracing the client's calls | reads and writes, by bytecode |
|---|---|---|---|---|
| 30 that change a setting | 29/0/0/1 | 0/0/0/30 | 28/2/0/0 | 23/7/0/0 |
| 40 lazy set-ups | 25/0/2/13 | 40/0/0/0 | 39/0/1/0 | 40/0/0/0 |
| 350 of 0.5.0's tests | 349/0/0/1 | 88/0/34/228 | 215/79/15/41 | 207/78/14/51 |

The last column gets set-ups right, and loses by its cruder carrying of values. So 0.5.0's carrying stays, and only its guesses go: `_set_ups`, `_getters`, and most of `_unshipped`, `_caches` and `_screening`.

## What was built

- A *place* is a global, an attribute or a container's items, in something that an import made. The task's code is followed over the client's real objects, so `fill(ROWS)` and `self.rows.append` are seen to write `ROWS`, and a local `row.update` is not.
- The verdict is for one function. A loader that only the client calls writes nothing of any task's, so its table travels. Functions with equal verdicts share a state, and so share workers.
- A place of the worker's own that the client has not changed travels like any other. That keeps what an import made from the client's variables, and lets more functions share a state.
- The client's code is followed in the same way, and that can only raise. So can the search for set-ups that drop tables, double rows, or read the command line or a variable that differs.

## What it costs

A cache is the worker's own, and the settings that it reads are the client's. After `rate("north"); RATE = 9`, the plain call and Ray give the stale 1, and a task gives 9.
Raising there needs the order of the client's calls, and `RATE = 9; rate("north")` must not raise. It was left at first, and [now raises](835-what-the-rule-left-silent.md).

## Results

| programs, all model-written | outcome |
|---|---|
| The study's 105, each with its allowed outcomes | All hold |
| 0.5.0's tests of state | 27 of those that compare a task with the plain call now raise `StateError`, and so did seven other cases, which now call `share` or expect it. Six give Ray's answer, three of them an error for a file or a variable that the worker lacks. Three have the recomputed cache above; two of those then raise |
| 85 new ones, first run on the first build | 35 as the plain call, 37 `StateError`, 7 Ray's answer, 6 wrong |
| The same, after the port to Rust | 46, 34, 4 and 1. Most of those errors are true conflicts. The wrong one is a set-up that replaces its own function |

A second model then checked it with real libraries, and found conflicts that passed in silence. One cause had most of them: a setter that first checks its argument counted as a lazy set-up, as its store came after a branch.
A branch that only raises no longer counts. What it found and is still open is in `tests/known_issues`.

The aim of 3,000 fewer lines of Python was missed: this work took out about 90, net. The guesses were some 1,100 lines. The rest of the package carries values, which had to stay, and the new calls, guards and errors filled the gap.

## Wrong turns

- The first reader of bytecode put a call's `NULL` above its global. So no `module.function()` and no `TABLE[key]()` was followed, and yet 100 of 104 programs held, as nearly all launch a module's function directly. Comparing its steps with the syntax trees of the standard library (about 17,000 calls and stores, on Python 3.11 to 3.14) then found no other miss. That check ran on the reader in Python, before its port.
- A library's object that the task's code writes anywhere was at first the worker's own, whole. A task that set `model.n_jobs` then lost the client's `fit`. Now only a lazy set-up's write counts there, and otherwise the object travels.
- `_v = MISSING` stayed the worker's own while `MISSING` was replaced by the client's copy, so `_v is MISSING` failed. A bare `object()` that an import made is now never copied.
- A list that a set-up hands to a library, as to `heappush`, could stay at home with its flag. But so would a dict of settings that it hands to `dictConfig`, in silence. It raises instead.
