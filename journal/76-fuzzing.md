# Fuzzing the parsers and the state machines

Subject: The simulation and fuzzing

A model-made audit. `fuzz/run TARGET [SECONDS]` runs libFuzzer on the stable toolchain, with debug assertions and no sanitizer. An input may
take 10 s and 1 GiB. No corpus is kept. All targets but `ring`, `pickle` and `expression` call the same function as a seeded property test.
Those three have seeded tests of their own.

## Reaching the state machines

Random bytes seldom decode as a message, and two random ids are never equal. So `crates/noise` has a serde deserializer that makes a value
of any type from any bytes, with ids from pools of two to nine. It needs no derive on the protocol, and covers a new message by itself. Deriving
`Arbitrary` was the other option, and was not built. One in ten of the messages of any kind is also encoded, damaged and decoded again.

Peers say anything. Workers keep to their protocol, as only our own code writes to a ring. The session must also answer no call twice, and never ask
to be woken in the past.

## The recorded run

One core for each target, on a machine that was overloaded up to five times over. A sum is of runs on one corpus, before and after later changes.

| target | what it reads | seconds | executions | peak MiB |
|---|---|---|---|---|
| `runtime` | messages and markers, in a node's or a client's `Runtime` | 240 + 100 | 642,971 | 42 |
| `session` | messages and requests, in an `Engine` | 180 + 100 | 197,530 | 52 |
| `link` | frames and packets, into the channels | 180 + 100 | 5,661,408 | 31 |
| `ring` | a worker's frames, and a peer's batch | 180 + 100 + 60 | 17,295,395 | 35 |
| `files` | cluster files and credentials | 180 | 5,050,391 | 30 |
| `dap` | an editor's messages, in an adapter that has launched nothing | 180 | 362,827 | 36 |
| `terminal` | commands, and the front ends' reader of Python | 180 | 683,877 | 31 |
| `pickle` | pickles | 180 | 2,417,573 | 32 |
| `expression` | expressions, compared with `eval` on 3.11, with objects that notice any call | 150 | 1,331,110 | 60 |

These runs came after the fixes below, and found nothing more. They are short: `runtime` and `session` were still finding new paths.
The control group's own messages, which only a node's credential can send, have no target.

## What was found

| by | fault | fix |
|---|---|---|
| `runtime` | Output for a job that names this node as its client was sent to the node itself, for ever. | Only a guest is a client. |
| `runtime` | If an owner lacked a task's code, it was asked again for ever. On one node, `settle` never returned. | The task is refused. |
| Reading, for the harness | A call could name 2^32 results, and a saved job would have stored that. | It does not decode. |
| `expression`, after 394,139 runs | `True.pair(len(1))` gave `TypeError`, and Python gives `AttributeError`. | The function is checked before its arguments. |

The first hang took 1,736 executions. I had expected panics, from the runtime's indexing and counting, and there were none.
But as committed, the harness made no message that holds a value. Once it did, it [found three more faults](84-fifth-review.md#the-fuzzer-had-never-made-a-task). One report was false:
whether `'km' is 'km'` holds is the compiler's choice, so `is` is no longer compared.
