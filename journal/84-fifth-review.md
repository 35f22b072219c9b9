# A fifth review

Subject: The code's structure, and its reviews

A model-made review of what changed from 0a84c82 to 060cff9, by a model that wrote none of it. Paths are under `crates/`.

**Read:** the difference in the installed crates, with the code around it for refs, races and adoption. `noise`. Of `sim`: the world, its channels, faults and
control group, `fleet`, three files of the oracle and the set-up of the scenes. All of `benchmarks/` but `wide_cases.py`.

**Not read:** `runtime/src/agent/attach.rs` and `reservations.rs`, the end of the session's difference, the rest of the oracle, the simulation's generator, workers and
engineer, and most tests. The Python package had not changed.

## The fuzzer had never made a task

`noise` had no way to make borrowed bytes, which is how a value is decoded, nor a map, which the marker had just gained. It dropped what it could not make, in silence. So
as committed, it had never sent a `Run` or a value, or launched a task. [Earlier reviews](80-design-review.md) had taken it as the evidence that a peer cannot panic the runtime.

A type that it cannot make now fails the test (f823b00). It also answers the tasks that the runtime really sent, and plays puts, cancels, leases and sparing. That found three faults.
Each needs a faulty peer with a credential.

| fault | how often | fix |
|---|---|---|
| A peer names an id before it is minted. The launch, or a saved job's start, resets the count of holds, which later goes below zero. | 1,927 of about 11,000 random inputs | The holds are kept. |
| A task at depth 2³² − 1 launches a child, and the sum overflows. | 32 of those | A depth past the limit does not decode. |
| A heirloom makes a task its own parent. A probe then goes round within one turn, and **the node hangs**. | Once in about 75,000 | A probe passes only to a shallower attempt. |

The first two panic only with overflow checks. In a release build the counts wrap.

My first mend of the third compared the parent's depth with the owned task's. It passed the scene that I had written, and the fuzzer's input still hung. The mend that stayed compares the two attempts.
The scene pins only the first of these two rings. In 3,000 storms an assertion showed that honest peers never meet the new test.

With the first two mended, libFuzzer ran 131,973 inputs on the runtime and 62,958 on the session, and then 62,481 on the runtime with the new events. It found nothing, not even the hang, and was still finding new paths.
With all three, 50,000 random inputs found nothing.

## A sleeping thread hid a stall

A worker's [progress](105-a-stall-in-a-race.md) counted every thread's `time.sleep`. So one background thread that slept made any stall look free, and a resumed task lost a race to it.
Only the task's own thread counts now (b5bb7f9), which `test_a_sleeping_background_thread_hides_no_stall` checks. The price: a task that waits for its own sleeping thread is like any other that blocks.

## Smaller things, mended

- Five "rare seeds" had their own test, though a seed names a run only at one commit. A hundred more plain seeds replace them (b1dcc15).
- Two benchmarks each parsed a node's metrics. The audit and `likeness.rs` each listed the refs that a task gets.

## Left

| what | where |
|---|---|
| Most scenes build their own node, and repeat "hear, then settle" and "start the offered task". They want one stage. | `sim/src/scenes` |
| A session's `Config` is looked up by hand in six places. | `runtime/src/agent` |
| Paying for a retry is written twice. | `retry_or_fail`, `pay_for_retry` |
| The search for a gateway is a second job, in the largest installed file. | `net/src/guest.rs` |
| `trim_heap` has nothing to do with a ring. | `ring/src/heap.rs` |
| A lost peer costs two more passes over every object, for receipts. That was not timed. | `runtime/src/succession.rs` |
| Seeds have at most five nodes, so only `fleet` meets spared voters, and it loses none of them. | `sim` |

By reading, I found no new table without a bound. Unmarked work has gained a count of launches, a word in each object, a test in `set_time`, and two readings of the clock in each `time.sleep`.
The crates' dependencies run one way, and a search for repeated runs of six lines found only lists of fields in the product.

A task's way is still short. A ref's is not: "has it a value" is now asked in two ways, `outcome` and `is_readable`, and nothing but care picks the right one. I looked through the uses of the first, and found none that hands out a withheld value.
