# A graph that was keyed by address lost its nodes

Subject: Module state

**Found by** a model, testing from outside. It worked on 0.4.0. A module kept `NODES[id(node)]`, and pairs of those ids in a list. A task got `KeyError`.

**Cause.** [The dict's keys became the worker's addresses](525-keys-that-are-addresses.md), as the text had `id(node) not in NODES`. The list kept the client's.

**Fix.** Keys are translated only if the text does nothing with that name but use it with `id(...)`, or take its length or its values. Any other table is as on 0.4.0.

| option | verdict |
|---|---|
| Keep the client's keys too | Each node would be counted twice |
| Translate every such number in the state | One that is passed as an argument would miss |

**It caused one**, which a model found: a parameter with the table's name, or `if TABLE`, stopped the translation. Neither counts now. Another global or attribute of that name still does.

**What is left.** In a table that is used both ways, a task's own `id()` misses.

**Tests.** "addresses that are also kept as edges" and the next, in `tests/runtime/test_task_state_modules.py`.
