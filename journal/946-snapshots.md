# Snapshots: who runs the reprs

Subject: Attach, catch and a session's life

**Problem.** A caught request keeps its customer waiting. A snapshot must show values as they were, hide what their reprs hide ([820](820-secrets-that-a-repr-hides.md)), change nothing, and hold the task only briefly.

| option | verdict |
|---|---|
| Call each `repr` in the task | Not built. It runs user code in production, which can be slow or change the value. |
| Keep the values, and show them later | Not built. They change meanwhile, and live longer. |
| Show only the type of what needs code | It is the fallback. `<Money object>` says nothing of a wrong price. |
| Fork for anything but built-in data | Built first. A dataclass held its task for 3.9 to 4.8 ms, and for 45 to 50 ms with 500 MiB in use. |
| **Write known reprs in place, and fork for the rest** | Chosen. That dataclass takes 0.2 to 0.3 ms. An object with its own `repr` takes 2.3 to 4.1 ms, or 27 to 29 ms with 500 MiB. |

These are medians of 20 from `benchmarks/catches.py`, on Python 3.11 and 3.14, in a development build on a busy host. So a large task with such a value misses the aim of a few milliseconds.

**Two messages.** The first goes at once, with types in place of the missing reprs, and counts against the catch. If the session counted only finished snapshots,
every worker would go on forking for as long as the first slow `repr` took. The session lists the snapshot when the second message comes, or after 4 s, so a worker's end loses only those reprs.
Each node counts too, and withdraws the catch from its workers at `count`. So a dead debugger's catch takes no more than that from a node.
