# Tests that failed now and then

Subject: Tests and their reviews

CI failed on one test of about 8,000, on a commit that had just passed all of them. That had happened before, with another test.
A test that fails one time in a hundred is not found by repeating a suite of 40 minutes. So I looked for ways to make such failures common. The finds are model-made.

## The one that failed

`test_a_running_task_does_not_stop_for_what_was_taken_away` holds up a session's link, and a plain task then got no answer in 30 s.

- **Wrong guess:** a task that waits for its session's word keeps the node's only slot. Delays of 0 to 7 s, and 150 runs with 0 to 15 ms, all passed.
- **What reproduces it:** the test's relay is a thread of the test process. Holding the GIL for 0.45 s or more made the client dial again, and the relay took every new connection for the session's. Six of seven such runs failed in the same way.
  A full collection holds it for 0.24 s once the tests are only collected, and longer as they load more. So that is the likely trigger, though CI's log cannot show it.

The client now goes round that relay, and full collections happen only between tests.

## Three ways to look for more

| method | failures in about 3,200 tests | what they were |
|---|---|---|
| 16 test processes on 9 cores | 6 | Three from a full disk. Two races in tests, and one stretched freeze |
| 32 on 9 cores, noting both sides of every `<` and `>` in an assertion | 16 | Nine that freeze a node. Five ran out of time or missed a deadline of their own, one was the race with a retry again, and one counted two more imports than it should, which I did not trace |
| The same load, with a sleep of 0.12 s before each statement of each test | 15 | Twelve of the same kinds. Three had windows that the sleeps opened |

The noted comparisons found nothing. Each that came near its bound was seeded, or bounded by the design, or is moved away from the bound by load.

## What was mended

- **A freeze of 2 s could last over 3 s, so the node was evicted.** To signal a machine, the harness listed its descendants twice, which reads a file of every process on the host.
  It now asks each for its session, which is one system call. The 13 tests of that kind then passed three times over with 30 processes on 9 cores.
  I took this for the whole cause of `test_a_freeze_during_set_up_is_no_head_start`, whose nodes' logs showed the eviction. It had a second: a cold worker, whose import was a real head start.
- **`SIGSTOP` is not at once.** A process's other threads run on until one takes the signal. That fits a suspended client which sent one more receipt. Tests now wait until it has stopped.
- **A retry can beat the test's next line.** 0.3 s after its machine is killed, a parent has been retried and has adopted its paused child, so a `follow` rightly lands. That test's retry now launches nothing.
- A command could start before its link was slowed. It now waits for its input to close.

Two windows stay: a timer that sends Ctrl-C 0.2 s after it is started, and a store that must be removed before its node opens it again.

## What was not done

CI still takes about 40 minutes, where the aim is 15. The [patch that runs the suites side by side](896-suites-side-by-side.patch) would give about the load of the last two rows above, at which tests with real deadlines fail.
