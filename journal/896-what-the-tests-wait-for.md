# What the tests cost, and two that failed now and then

Subject: Tests and their reviews

CI took 29 minutes on 32 cores. The guess was that the tests only sleep, so that more test processes would be free.
On four cores, eight of them kept all four full for 28 minutes: the Python suite took 105 core-minutes, and 58% of one sample of it was in CPython.

| cause | change | by itself |
|---|---|---|
| With `PYTHONDONTWRITEBYTECODE`, a development build compiled the package in each process | `make build` compiles it, as `pip` would | Importing a worker's modules: 326 ms to 161. The command: 106 to 90 |
| Three suites ran in two phases of 12 and 16 processes, after the Rust tests had compiled and run | One phase of 32, with the Rust tests compiled before it and run beside it | The tests of all three ended in 863 s, beside other builds on the same cores |
| Two Pythons were installed before and after the wheel's build | They are installed beside it | Not timed alone |

The whole of CI then took 19 minutes from a fresh clone, with a fault check on eight of the cores. The aim is 15. Five of them are the wheel's build.

**Running the suites side by side was undone.** In each of three full runs, one or two different tests failed by timing. The last two are below, and are open.
So CI again runs the tests as 0.5.0's did, and misses its aim. That makes those faults rarer and mends none. [The patch](896-suites-side-by-side.patch) brings the faster form back.

More processes than cores were not tried. The fault run's engineers give up on a stop after a fixed time, and [do so on starved cores](941-the-fault-run-on-starved-cores.md).

## 4,096 threads and one GIL

One test resumes 4,096 `shares_process` tasks at once. It sometimes took over 30 s, and while it ran the load average passed 900, so the tests beside it failed too.
A thread that waits for the GIL wakes every 5 ms, and the node's nudge wakes all the answered threads together.

A woken thread now passes a mutex before it asks for the GIL, so only one waits that way. On four cores the test took 11 and 20 s before, and 3 to 5 s after.
Workers with one task at a time do not pass it.

## A drain's last result

`test_sigterm_with_no_leader_drains_once_there_is_one` failed once in six, soon after the store's restart rule had changed. That was a false lead.
A node looks every 50 ms at whether it has drained, and stays while a peer has data unanswered. A result of that very turn was still in an open batch, which does not count.
So the node left, and its last task ran again or failed.

A test that stops the node while the task ends makes both fall in one turn. 0.5.0 fails it three times in three. The look now writes first.

## A child that fails before its owner knows why

`test_a_paused_task_that_passed_on_a_pending_ref_runs_once[in a list-machine]` got no adoption in 17 of 160 runs, 32 at once, on the wheel with Python 3.14.
In the four that were read, the child had failed for good as crashed. By reading, its node hears of the parent's death first, and sends `LostRef` to an owner that does not yet know that
the ref is lost. With no retries the child fails, the ref counts as read, and the paused task cannot be adopted. Its twin waits, so nothing runs beside it.

It is not mended: the owner would have to wait for the news before it judges that verdict.
An expected failure on that event was tried. A model that reviewed it found that it would excuse a regression too, so the test is unchanged, and can fail CI. A test that forces the order is not written.

## Two that are not traced

`test_a_client_that_fills_its_link_sends_its_arguments_once` once carried 20.3 MB, where it allows 18. It is unchanged.
With 14 clusters on three cores, a copy that counted by connection carried 15.3 MB in 47 runs of 48. In the other, a second connection carried 3.0 MB more, and the run took 11.8 s and not 7.4.
So the client had changed its gateway, and sent again what was on its way. By reading, it does that only after 1.5 s with no receipt, as it should. That the gateway stalled so long was not seen directly.

`test_a_pause_holds_a_ring_only_while_it_lasts` failed once at cc82e530, on the wheel with Python 3.14, on a busy machine. The job had not ended 30 s after the session had.
A copy of it then passed 320 times on that build, 48 at once. The test is unchanged.

One suspect, from reading only: a stop whose probe gets no answer makes every node presume the job held (`holds/unheard.rs`), and that might outlast the session.

## A cut that leaked

`test_one_outage_costs_a_task_one_retry` failed once, and a copy 2 times in 20, as the cut-off client got its right answer within 2 s. The fault was in the test's relay. It remembered who had dialled by the source port,
and ports are reused, so a new connection of the client's could pass for an old one of a node's. It now goes by both ends, and the copy passed 80 times in 80.
A model that reviewed this found it at least as strict. Two races remain if both ends are reused during a look.
