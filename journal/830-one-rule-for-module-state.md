# One rule for module state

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
Raising there needs the order of the client's calls, and `RATE = 9; rate("north")` must not raise. It is left, and the manual says it.
