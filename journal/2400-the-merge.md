# Bringing back c4ba149a, by one merge

Subject: The code's structure, and its reviews

**Problem.** [c4ba149a](1300-work-that-is-set-aside.md) had actors, records, the web view and a faster task path, and users could have none of it. Main had moved 317 commits since. This entry is model-made.

| option | verdict |
|---|---|
| One feature at a time, as 1300 advised | Its commits are gone, so 32,000 lines would be parted by hand. The features share messages, options and hooks |
| **One three-way merge, by reverting 8aa01f36** | Chosen. 120 files conflicted. Most hunks were one fix written twice, or additions side by side |

## What was left out

Each gain is from the change's own entry.

| change | its gain | why |
|---|---|---|
| Reading ahead ([1141](1141-fewer-wake-ups.md) C) | 1.07, give or take 0.03 to 0.06 | It changes what counts as a read, can stall a call for 40 ms, and makes `follow` refuse after an attach |
| The lock-free list of an attempt's threads ([1121](1121-gating-hooks-on-each-record.md)) | About 50 instructions | It replaced the code of 0.6.0's last two fixes |
| Huge pages ([1201](1201-where-a-sessions-cpu-goes.md)) | 12% of a session's workers' CPU | Production saw nothing |
| The bytes of `decimal`'s context ([1211](1211-every-feature-timed.md)) | 0.5 µs a launch | It reads another module's private memory |
| Its relay of log records ([1260](1260-records-for-the-clients-handlers.md)) | | Main had built the same idea, and undone it |

[1132](1132-fewer-cold-objects.md) stayed. It needed only two more readers of the count of turns to ask Rust.

## What the compiler could not see

- **Stored options.** Each side had added a variant, and with both kept a restart dropped a saved job's GPUs. Format 8 has one variant with a list of fields, as members do, so a later field adds no combination.
- **One fix, merged twice.** Where both sides had put it in different places, git kept both. A script that listed added lines which main already had found one such block, and the compiler three more.
- **`py_executable`** found a Python that was installed later by a hook that main had removed. Now only a fork server's first worker goes by the server's refusal, and a later one retires the server.
  Checking again in each worker was rejected: an error whose text changes would have retired servers for ever.
- **A hook's new gate.** The census let a late copy start beside a stop, as main had since given that hook a case with no record. I missed it, and one of 20,000 fresh seeds found it.

## A wrong lead

A suspended client once died with no output, and I suspected the merge. The kernel had sent it `SIGHUP`: the shell that started the tests in the background had ended, which orphans a group with a stopped member. That repeats at will, and 40 runs under a living shell passed.

## The profile

Cargo could not see a new profile, and then failed to link. An outdated one failed in silence. One line now serves both: `make train` writes a digest of the sources into a compiler flag, and `make release-check` compares it.
CI does not, as every change to Rust would then need two instrumented builds.

## Figures

A quiet host of 32 cores ran d0c4e142 and the merge, d3425d01, in turn. Both came from `pip install .`, and the merge's profile was outdated, so it had no effect. Every answer and landing was right.

| | d0c4e142 | the merge |
|---|---|---|
| Kestrel, checked tasks/s per core | 2,502, 2,593, 2,674 | 2,724, 2,970, 2,881 |
| Job p99, ms | 96, 93, 89 | 89, 82, 85 |
| `into` p99, ms | 60, 39, 54 | 35, 28, 28 |
| Runs that count | 1 of 3 | 3 of 3 |
| A rush of five times saturation: work that ended in time | 92%, 96%, 97% | 94%, 98%, 98% |

The pairs gave 1.09, 1.15 and 1.08. The rush was `--nodes 8 --workers 2 --sessions 0 --rush 5 --duration 10`.
With a new profile, and the fence and the other new rules, [the ratio was 1.19](3100-the-manuals-figures-of-earlier-builds.md#a-build-of-070) on another host. The profile's own gain was not measured apart.
That profile is from just before two small changes to Rust, so `make release-check` calls it outdated.

## The fault runs

| run | host | outcome |
|---|---|---|
| `fault_run.py --seeds 7701 --episodes 17`, on the merge | Load average up to 267 | **One rule broke once,** `no_stop_is_missed`. After a kill of every node, a caught task's stop came 9 s after the cluster was whole. Its ancestors' workers had taken up to 1.5 s each to start, which cost a timeout and a retry |
| The same seed, on 4ba674a4 | Up to 29 | 22 faults and 115 pauses. No rule broke |
| `actor_run.py`, seed 7702, 100 s, on 4ba674a4 | The same | 8 faults and 34,400 answers. No rule broke |

Starvation is the likely cause of the first. The builds differ too, so the second does not prove that.
