# An `await` with no other thread

Subject: Speed and its measurement

## The problem

A tree of empty tasks ran at 0.17 of its rate when its parents were `async`. A plain `get` is one message and one wake-up. An `await` was all of these:

1. A `Wait`, whose reply woke the worker's control thread.
2. That woke the callback thread, which took Python's lock and wrote to the loop's socket.
3. That woke the main thread, which sent a `Get` and slept again.

## Options

| design | outcome |
|---|---|
| Block in `await` if the loop has nothing else | A timer or another thread can give it something at any time, and `gather` gains nothing. Not built |
| Put the worker's doorbell in the loop's `epoll` | The ordinary bell is a futex, so the node would need a second kind for each reply. Not built |
| An event loop in Rust | Libraries and the debugger's clocks read asyncio's own. Not built |
| **The loop sleeps on the ring while it has no socket** | Chosen |

The loop is asyncio's, with two methods replaced: its selector's `select`, and the write by which other threads wake it. An `await` sends a plain `Get`, and the main thread reads the reply.
If the loop gains a socket or a signal handler, or the task is attached to or held, each open `await` is withdrawn and asks again in the old way. So the debugger orders futures as before.
Recorded tasks, clients, shared workers and uvloop always take the old way.

## Results

A job is 13 empty tasks, four of them parents, and 16 are in flight on three nodes of one slot. Figures are µs of all CPU for a task, on an optimised build without LTO.
Old and new took four turns each, and every answer was checked. The host had a load of 40, so all figures are several times a quiet host's.

| a parent's wait | before: median, worst | after: median, worst |
|---|---|---|
| `get` of the list (12 turns) | 295, 368 | 282, 419 |
| `get` of each ref | 429, 490 | 383, 488 |
| `await` of each ref | 833, 959 | 312, 341 |
| `asyncio.gather` | 796, 908 | 685, 1,030 |

So a parent that awaits each ref runs at about 0.9 of a plain one. **`gather` misses the aim of 0.8, with about 0.4.**
It makes an asyncio task for each ref, in Python, and its process wakes for each child. One `Get` for all of them would be wrong: that ends at the first error in list order, and `gather` at the first in time.

## A bug on the way

A cancel gives the open futures their answers and signals the main thread. The signal's handler then ran inside `set_result`, which lost the coroutine's wake-up, and so its `finally`.
`test_a_cancel_ends_an_await_and_runs_its_clean_up` caught that. The interrupt is now taken before any future is resolved.
