# Waiting in a client

Subject: Scheduling, retries and cancelling

**Problem.** The peer benchmark's flat workload never finished. Its open loop calls `wait` and `get` once for each
result. Each call crossed to the client's thread and back, 85 µs even for a ready ref, so the loop fell behind its
arrivals. Then `wait` cost more with every pending ref, and it fell further. Taking 10,000 refs one at a time took 4.5 s.

**The caller takes the turn (27f7277).** The client's runtime is behind a lock. A thread that is about to wait runs a
whole turn itself, with the client thread's waker, so whatever it leaves unfinished still wakes that thread. A ready
answer needs no wake-up, and a launch that is followed by `get` is written to the socket at once. Dropped refs wait up
to 10 ms for the next turn. `submit` still goes through the thread, so that many threads' jobs make one batch; the other
way was not measured.

Not built: a copy of ready results on Python's side. It would need every result handed over whether it is read or not,
and the debugger counts that as a read.

**Refs remember being ready (9f83cdd).** A wait's reply lists every ready ref, and a later wait on more than 64 refs is
answered from those marks. The price is that such a wait may pass over an earlier ref that has become ready since, and
that it does not check the rest of the list. Shorter lists always ask, so their answers stay in strict list order.

| 4 nodes on 4 cores, one run each | before | after |
|---|---|---|
| `get` of a ready ref | 85 µs | 1.6 µs |
| 10,000 refs one at a time, in a client | 4.5 s | 0.17 s |
| the same in a task | 6.7 s | 0.96 s |
| nested benchmark, embedded, 32 jobs in flight | 105,000 tasks/s | 166,000 tasks/s |
| flat benchmark, embedded, 8 in flight | does not end | 23,000 tasks/s, p99 1.0 ms at half load |

**A wrong guess.** I expected one task at a time to gain a whole wake-up. It went from 446 to 389 µs in that pair of
runs, which is within the host's noise: the reply still wakes the client's thread, and that wakes the caller.

**Not solved.** With 64 in flight the flat benchmark still did not end in 30 s. Its loop retires one result a pass and
copies its list of pending refs on each, so once it is behind by enough it can never catch up, and the faster the
runtime saturates, the higher the rate that it is set. In a task, each `get` is still a round trip to the node.
