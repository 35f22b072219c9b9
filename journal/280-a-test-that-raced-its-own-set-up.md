# A test that raced its own set-up

Subject: Tests and their reviews

**Found by** a model that ran CI on 0.4.0. `test_a_follow_decides_no_race_of_a_task_that_only_shares_its_readers_process` failed now and then:
the race came out right, but the two `shares_process` tasks had different pids. It failed 12 times in 24, twelve at a time.

**Cause.** The test's, not the product's. A parent launched a racer and then blocked, and the test took it that the racer would run in the parent's
process. A process is shared only while its task waits, and a task with `num_cpus=0` starts at once. So the racer got a new process whenever
the node saw its launch before the parent's `get`. The manual says only that other tasks *may* run there.

A sleep of 0.3 s between the launch and the `get` made it fail 4 times in 4, which confirmed this. A first guess, that a worker forked ahead for a step
took the racer, was wrong: no shared worker is ever forked ahead.

| option | verdict |
|---|---|
| Drop the comparison of pids | The test would then pass without the sharing that it is about. |
| Make a shared task wait for a busy process | A parent that computes after its launch would hold its child up, only to please a test. |
| Give the racer `num_cpus=1`, so that it waits for the slot | A session may borrow a slot, and the parent would have to take one too. Still a matter of timing. |
| **Start the racer only once the session lists the parent as `blocked`** | Chosen. The racer takes as its argument a task that waits for a file. |

The assertions are unchanged. The test then passed 48 times in 48 on 0.4.0, twelve at a time.
