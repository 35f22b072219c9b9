# Small costs in a Python process

Subject: Speed and its measurement

After [29](29-plain-data.md) the profile was flat. This is what was tried on it, on 12 cores of a busy host. Rates there
swung by a fifth between runs, but a library's share of all busy samples repeated to about half a point, so we compared shares.

| change | result | kept |
|---|---|---|
| Ids encoded 8 bytes at a time, with the same bytes (4ef1364); `current()` formats no id until it is read, and less is copied for a call (c7efa08) | Instructions in workers: nested 29,311 to 27,568, Kestrel 103,871 to 94,339. In the node, for Kestrel, 40,547 to 37,383 | yes |
| A busy client batches its launches (7a05242) | The client's share of CPU: 13.7, 13.6, 14.5% to 12.3, 12.3, 14.4%. No gain in rate could be seen | yes |
| Intern the keys that are read often | 1% fewer instructions in Kestrel's workers. Python 3.12 never frees them | no |
| One `malloc` arena | `libc` in workers: 9.5% to 8.4% of all CPU on empty tasks. Nothing on Kestrel (54, 54, 53% in task code against 53, 53, 54) | no |
| jemalloc; tcmalloc | The allocator's share fell by about 3 points, and our own code's rose by about 3 and 1.5 | no |

**Why allocators do not help.** `malloc` had 9% of the samples, so it looked like the top cost for the third time. But it is only the
first to touch a block that has left the cache. A faster allocator hands the miss to its caller. The cure was to keep the cache
([77](77-a-worker-keeps-to-one-core.md)).

**The client's launches.** Each launch woke the client's thread, although the caller's own `wait` was about to write it.
Now, while answers come less than a millisecond apart, a launch waits for the next turn. The price is that the last launch of such a
burst can wait up to 2 ms, if its caller then does something else. The other way to speed up `wait` is to answer short lists from
earlier results, as long ones are ([65](65-waiting-in-a-client.md)). That would give up their strict order, so it was not done.

**A surprise.** PyO3's `version_info()` has Python format its version string, and every launch in a client called it.

## Where an empty task's CPU goes now

One profile, just after 8f9f9eb, at 20 µs a task.

| where | share |
|---|---|
| workers: our code | 20% |
| workers: the kernel, nearly all of it 0.6 thread switches a task | 15% |
| workers: CPython, the tasks' own code included | 12% |
| workers: `libc` | 10% |
| nodes | 28% |
| clients | 14% |

Not built, as the profile gave each about 1%: one `Release` for many refs, and values that share the memory of the batch that
brought them to a worker. Python's cyclic collector does not show in a worker's profile.
