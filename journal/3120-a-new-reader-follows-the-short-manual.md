# A new reader follows the short manual

Subject: Checks from outside, and users' trials

The manual had just been halved, and only its writers had read it. A model that had not seen hopstep followed it with the wheel of c717e058, in a fresh environment with Python 3.11, and then compared each page with its longer text. All findings here are model-made.

## What was run

All clusters were on one machine, on two cores.

| page | what was tried |
|---|---|
| README | The transcript, and `hopstep demo` |
| Guides | Every step of the wrong answer and the hang. The service behind a small HTTP server, with each catch. The on-call commands, and a sample of Ray's names |
| Recovery | Every shell example. A lost witness, a witness added to a running cluster, a restore with old and with new credentials, the replaced cluster's refusal, and a damaged store |
| Cluster, security | `credentials create` and four `hopstep node` processes, with a witness, metrics, `--no-vote`, roles, a revocation and drains |
| Tasks, actors, code | About 55 calls, options and errors |
| Debugging, records, copies, editors | About 30 calls, and a launch and Step Into through the adapter's protocol |

Every procedure gave the result that its page promises. **No product bug was met.**

Not tried: installing from source, containers, systemd, zones, a real editor, the web view in a browser, traces, logging handlers, exit handlers, and the numbers in the tables of limits.

## What was false or misleading

- `.reason` lacked `back` and `up`.
- A catch's condition that is not simple was said not to match. `catch` raises `ValueError` for a call such as `print(km)`. Only what shows at run time, such as a property, does not match.
- "A generator task fails only when it runs", but one with `num_returns=2` works.
- The real machines' steps set `HOPSTEP_CLUSTER` on a node, where `hopstep status` then fails for want of `operator.pem`. The laptop's `cluster.json` fails in the same way with an engineer's credential.
- The restore example makes new credentials, which locks out every engineer. The page mentioned that only in passing, and did not say how to keep the old ones.
- Two recovery examples moved the cluster to the same name, so the second put it inside the first.
- `recover` says to move the missing voters' folders away, and its section did not.
- The hang guide's catch needs the `oncall` role.

## What the cut had lost

| fact | checked by |
|---|---|
| An actor with restarts left stops answering when its node loses the voters. The saved jobs' page says that tasks run on then, so nobody would guess it | Killing two of three voters: `ActorUnavailableError` after 15.0 s, while an actor with no restarts answered |
| An actor's tasks end with it | A run |
| A node gives out the devices in its own `CUDA_VISIBLE_DEVICES` | A run |
| A failed job keeps its key | A run |
| `job(ref)`, which two guides use, was in no table | A run |
| A backup attempt runs beside the first, and repeats its calls of actors | The old text |
| Where values go on disk; that a module travels as it was imported; that `per_worker` lets Redis writes through; that `py_executable` is not activated; that errors' messages show in listings; that a second zone's loss may stop saving | The old text |

## What neither text said plainly

- A task's working folder is its node's. The reader's first relative path raised `FileNotFoundError`.
- A method has no `timeout` or `deadline`.
- A `timeout` is retried, so a hung call with `timeout=0.5` failed after 2.0 s.
- `submit` takes `key` for itself, so a function's own `key` must go by position.
- Copies and records need Linux 5.14, though the page on installing asked only for 5.11.
- The service guide offered no `copy` catch, which is the safe way to step through a customer's request.

## Words

"Worker" also meant gunicorn's processes, "copy" a second web front, "session" a shell's, "snapshot" a volume's, "label" a metric's and "stop" an editor's button. Those places are reworded. "Light client", "an end for memory", "a lease's name" and "evicted in silence" could not be understood without the old text.

Three double meanings are names in the interface, and stay. `--workers` sets slots, a backup attempt has nothing to do with `hopstep backup`, and `hold=` is not the hold message. The glossary says so for each.

The mends add about 850 words to the manual's 45,000.
