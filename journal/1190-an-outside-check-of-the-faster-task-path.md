# An outside check of the faster task path

Subject: Checks from outside, and users' trials

This check is model-made, by a model that wrote none of the code under check. It did write the three mends below, and nobody else has reviewed them.
It covers da515c39 to b4ed1168, in development builds, on one host with a load average of 60 to 143 on 32 cores.

## What could break

| change | promises at risk |
|---|---|
| [Ring threads](1100-one-node-on-many-cores.md) | Right answers and no hang. Crashes are reported in 5 s, and a replaced attempt runs no line (5) |
| [Held replies, reading ahead and placement](1141-fewer-wake-ups.md) | `follow` finds the first reader (2), other timeouts fire as usual (3), a value never changes (4), fair slots and memory (8) |
| [Awaits with no thread](1131-an-await-with-no-other-thread.md) | Exact landings (2), callers wait (3), races ignore pauses (4), no lost wake-up |
| [Gated hooks](1121-gating-hooks-on-each-record.md) | Attach, catch and adoption miss nothing (2 to 5), and production never stops (6) |
| [Siblings' turns](1111-what-a-session-starts.md) | Steps answer in 5 s (2), and debugging leaves no trace (4) |

The two limits of 3%, and fair shares, were not checked.

## Found by reading

Each was then confirmed by a script, and has a test.

| bug | before | after |
|---|---|---|
| A parent kept each result that was sent ahead until a `get` took it, and an `await` never did | A looping parent grew from 90 to 366 MB in 9 s | It stays at 33 MB |
| A busy node held an `await`'s reply, as it cannot see asyncio's timeouts | Under `asyncio.timeout`, a ready value came 41 to 47 ms late, 12 times of 12 | 0 to 1 ms |
| An `await` counted as a read once the node replied. If it was cancelled before it resumed, it took the `follow` with it. This needs a worker that has never been held | `TaskFinished` | It lands on the reader, as in 0.5.0 |

An `await` now has its own message. It is never held or read ahead for, and for a debugged result it only learns that the value is ready. A worker keeps only the latest results that were sent ahead.
What that costs awaiting parents in throughput was not measured. A loop with sockets, and uvloop, still read by a plain `get`, which can be held for 40 ms.

Reading found nothing in the ring threads, the gates or the turns.

## Records under faults

"Threads" is `HOPSTEP_TEST_RING_THREADS=in-turns`. All but the first run had the mends.

| run | seed | threads | what was judged | verdict |
|---|---|---|---|---|
| An outside load script and checker, unchanged | 119001 | yes | 433 jobs, 79 stops | passed |
| | 119005 | no | 453 jobs, 97 stops | passed |
| `mixed_run.py` | 119004 | no | 5 faults | passed |
| | 119007 | yes | 5 faults | passed |
| Four saturated nodes of one slot, with `get`s, awaits, two kills and two freezes, and no session | 119003 | no | 75,248 answers; over 800 tasks a slot in 33 of 34 seconds | passed |
| | 119006 | yes | 35,928 answers; in 36 of 37 | passed |
| `fault_run.py` | 119002 | yes | 129 pauses | **failed** |
| The same seed, to compare | 119002 | no | 138 pauses | passed |
| With `--saturate --episodes 8`, on be023d12 | 119008 | yes | 72 pauses | passed |

**The failed run** gave no wrong answer, but broke six rules. Its verdict stands, and the harness is unchanged.

- Four lost machines were reported late or not at all. The harness signals nodes one by one, and times them all from the first. Tasks' rows show that freezing six took 7 s. The three reports came within 4.5 s of their nodes' last rows, and the fourth pause had been resumed by then.
- One node was evicted after a stall of all six. It was frozen last, and the others woke about a second apart, so it was probably still frozen. Missed catches and reruns of pinned tasks fall in the same seconds.
- A failed attempt's child started during a pause, which promise 3 allows. But it began 7.6 s after its launch, on a node that had just come back, and that is not traced.

Forced threads cost CPU on a host that had none to spare, so they may have slowed the harness. One pair of runs cannot tell.

## Tests and benchmarks

- **Ten tests of a node's logs had been deleted** by accident, when afc8ff58 reused their file's name. They are back unchanged, in `tests/cluster/test_node_logs.py`, and pass.
- No fault test, simulation oracle or check of Kestrel's was loosened.
- `benchmarks/sessions.py` takes 36 turns for 50, and 12 at saturation for 25, which widens its intervals. Its verdict now counts cold starts too. `instructions.py` adds a fitted figure, and still prints the raw ones.
- Six other changes to tests were read. Five keep what they assert. One would have given an attach 35 s to stop in place of 5, and was dropped.
- `test_giving_up_many_awaits_takes_no_quadratic_time` failed once here, at 10.7 s of wall time for 10. Side by side it took about as long before the mends as after.
