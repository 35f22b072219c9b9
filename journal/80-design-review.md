# A design review

Subject: The code's structure, and its reviews

A model-made review, by a model that wrote none of the product. It read most of the source that ships, and searched
the tree for repeated lines, unused names and dependencies, long functions, and panics. It did not read `ring`, `pickled`, the
links, mesh and peers of `net`, the simulation or the benchmark, and it measured no speed.

## What holds

Transport aside, a task and a step each pass through about ten files, each named after its part; the
[architecture page](../docs/architecture.md#where-to-read) now lists them. Local and remote tasks take one path. Dependencies
point one way. No function was over 70 lines, and no `unwrap` or `expect` was found that input can reach. The runtime
indexes its own tables freely, which reading could not clear: the [fuzzing](76-fuzzing.md) is the evidence for that.

The parts were written apart, and I expected much copied code. A search for shared runs of six lines found two that were more
than shape. The real repeats were too short for it, and **both bugs were in two copies that had drifted**.

## What was changed

| found | change |
|---|---|
| **Bug.** `init` and `hopstep debug` each spelled out the embedded node's command, and one lacked `-P`. A `signal.py` in the working folder stopped the node | Written once, with a test |
| **Bug.** `init` allowed 4,096 slots and a node 1,024 | One limit, with a test |
| Two functions made text safe for a terminal. The command's let text-reordering characters through | One, in `protocol` |
| A lone message was encoded or decoded in many private ways; three parsers of a peer's id; three drivers logged and reset a bad peer | `encode_one`, `decode_one`, `FromStr`, `Net::reject` |
| Half of the check of a call's signature was Python, in the module for exceptions | All in Rust |
| `hopstep.debug` called the extension through `Any` | Stubs, which mypy checks |
| An update that no front end read, a switch that was always on, an unused call, limit and dependency, and three unused parameters | Removed |
| `AttemptState`, `TaskState` and `Caller` each named two types in one crate. `owner.rs` in the extension had nothing to do with owners | Renamed |
| `adoption.rs` had 475 lines and three jobs | Three files |
| Test folders had their own copies of "launch and stop" | `tests/support/sessions.py` |
| An editor test let the script end while its pause was still on the way, and failed 2 runs of 9 | It waits for the stop; 10 of 10 |
| A guard against stopping inside an import had been removed as a repeat (f6b17ff), and `debug -m` then hung in its test, 8 runs of 8 | Back, for a script's first stop alone |
| The architecture page lacked two crates and overstated three invariants. The manual had a transcript and two figures twice | Corrected. Tests follow every link, and hold the table of crates against the manifests |

## What was left, and why

- **The node's and the client's drivers share about 45 lines**: five forwarding methods of `Host`, draining the net, and the
  alarm. `runtime` must not know `net`, so sharing them needs a new crate, which is more to read than the repeat.
- **`_errors.py` is logic in Python**, about 150 lines. It builds classes and follows the pickle protocol, which in Rust would be
  the same calls with more words. It runs only when a task raises.
- **The session probes a peer by listing a job that cannot exist**, and a tracer by asking for the source of no file. Both work
  as barriers and say so, but a message of their own would be plainer. That changes the wire, for no change in behaviour.
- **"Quiet" means two things**: to the runtime one second without an answer, and to the session the net's suspicion, at three.
- **The tracer knows that `hopstep.kestrel` is user code**, as the benchmark ships inside the package.
- **Python's records and `--json` name two fields differently** (`parent_id` and `parent`, `age` and `age_seconds`). Both are documented.
- **System calls go through `rustix`, `nix` and `libc`.** `nix` serves one file, and comes with `ctrlc` anyway.
- **Written here, not taken from a library:** the reliable channel ([10](10-channels.md)), the pickle reader
  ([13](13-comparing-pickles.md)) and DAP's framing ([40](40-front-ends-on-one-stream.md)). Each has its reason there, and a fuzz target.
