# A pause in a client's `get` let the next meet its deadline

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A client that used `Session` waited for a paused task, and then gave a sibling of 2 s half a second. The sibling had ended meanwhile, so the `get` returned its value.

**Cause.** A client has no clock, so each timeout counted from its call. [An earlier entry](561-what-a-pause-still-decides.md) took that for the only choice.

**Fix.** While one thread makes one wait after another, each begins when the last would have ended (`agent/src/race/turns.rs`). Anything else returns the client to the real time:
another thread's wait, a future, a poll, a launch, a `submit`, or a wait for a result that nobody timed. It applies only in a process that has marked work.

| option | verdict |
|---|---|
| One clock for the client | Its threads may serve unrelated callers. One that came after the pause would get a false timeout |
| Do the same in production's clients | A server's thread that a catch held would time out its next caller |
| Keep the lag through a wait for an untimed result | That wait might have taken all of the lag, so the next deadline would be too early |

**Cost.** One small message for each wait, in a client that has marked work. Such a client now shares [a task's blind spot](564-a-deadline-after-a-pools-get.md): outside work that ends during the pause seems to have taken no time.

**Tests.** `tests/debugger/test_client_time.py`. Three of its cases fail on 0.4.0. The others guard against false timeouts.

**A subprocess no longer does that in a client.** If the process has waited for one between two waits, the second goes by the real time, as on 0.4.0. `getrusage` shows that, at two calls for each wait of a client that has marked work.
So a deadline after any `subprocess.run` is lenient again. A thread's work has no such sign, and neither has a task's subprocess: a task has one clock, which cannot return to the real time. The case is `after a subprocess`.

A model counted the lenient deadline as a bug. It stays, as 0.4.0 has it and a false timeout is worse: nothing says when the subprocess began. `test_a_clients_deadline_after_a_subprocess_leaves_out_the_pause` is its expected failure.
