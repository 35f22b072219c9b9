# The last nine seeds

Subject: The simulation and fuzzing

[The count at 00def2bf](880-tracing-every-seed.md) left nine seeds untraced. A model traced them at that commit. They have eight causes, of which five are mended. The oracle, the generator and the simulated worker are unchanged.

The fixes were also applied to 00def2bf, where the six seeds below then passed and the other three failed as before. With only the finer heartbeat left out, its two seeds failed again. Each fix has a scene or an engine test, and all of these were seen to fail with the fixes taken out.

## Mended

**A second copy (1671003765).** The client had died, so the attach had no owner to go through, and fell back on the sweep. That assumed that the top-level task had ended. But a node keeps a dead client's tasks until it gives up the channel. The sweep marked one parentless task, the attach returned, and the task was shown as a stop. The unmarked top then retried a child, which made the same call without asking. The missing leader only delayed that retry.

A node now says in its answer that the top runs on unmarked. The attach raises, and such a stop is refused with the reason. Marking the top from the sweep was not built: only the owner settles which session has a job, and a client that came back would retry the top unmarked.

**Two deadlines (772071734, 1671011037).** An adopter is not charged for a stall, which was dated from the agent's last heartbeat, up to a second too early. A task of 3 s met stalls of 1.2 s and 1.8 s, was charged 0.92 s and 0.36 s, and so met a deadline of 1 s. The heartbeat is now 0.1 s while an attempt's clock runs, and stays 1 s while all are paused. The start is still dated early rather than late, as the other mistake is a false timeout.

**A timer in a pause (1672013359).** This was the known gap when a lost ref is borrowed again. A result that was held as it was lost is now presumed held, and its owner is asked. The expected failure has become a test.

**A false timeout (1661007455).** The earlier guess, that the timeout was right, was wrong. A retry's clock left out 28.7 s with no leader. Its child submitted a keyed job that the lost attempt had submitted, and whose clock began after the outage. The result moved the child's clock forward by the whole outage, past its 24 s. With no debugger that child would have begun after the outage. Below a retry, the result of a job that was submitted again may now be as late as its reader, so it can also meet a deadline that it would have missed.

**An error's text (774012295).** The step failed rightly, as its task needed a lost ref. But the error named the task's own result, whose owner was healthy. It now says that the task needs a lost ref.

## Open

| seed | cause | why it stays |
|---|---|---|
| 773026384 | Work of 1 s went on through a stall of 2.1 s. The stall was taken out, and the adopted task beat one of 20 ms | A real worker reports its sleeps, and the simulated one does not. A wait for an outside service is not reported either, so the simulation is right to find this |
| 5671002353 | A catch held one of the refs in an unmarked job's result for 2 s. A slower one, which nobody had timed, was credited with that too | A result that nobody timed may have waited for the held one, and the other mistake is a false timeout |
| 5672011192 | It has no session. A ring of 16 tasks takes 0.55 s in messages, and the margin is 0.5 s | It is the generator's known fault |

Each cause has a test that expects it. Those for slow programs take a program by its seed, which does not drift, and try 500 orders of events.

The rule "a pause makes no wait time out" is wrong to count a run in which nothing was held. It would be as strict if the generator's margin grew with the length of a ring.

## Seen on the way

In 1671003765 a `pause` came to a thread whose move was waiting for a lease. The session and the node then repeated the order and its answer at every round trip for 3.7 s, until the thread moved. A delay between rounds would let the thread run further before it stops, so the order should wait at the node. That was not built, and a test expects the fault.

## Fresh seeds

With the fixes, 165,000 fresh seeds were run: 30,000 each from 780,000,000 and 781,000,000; 10,000 and 50,000 from 1,680,000,000 and 1,681,000,000; and 5,000 and 40,000 from 5,680,000,000 and 5,681,000,000. Three broke a rule.

| seed | rule | cause |
|---|---|---|
| 5680003853 | a false timeout | A slow program, in which nothing was held |
| 781007828 | a deadline | A stall of 2.15 s was taken out of 3 s of work, as in 773026384 |
| 1681017016 | **a second copy** | New. A node joined, and 9 ms later it owned and sent a keyless twin of a paused job. The session's guard was still on its way to it |

The last is open, with a scene that expects it. The stop had been shown, so it could not be refused. Nothing that reaches the new node need know of the session: the retry came from an undebugged client. Either the guards come with the membership, or a new node asks its peers before it starts a job that a retry has submitted. The second would cost work with no session a round trip. Neither was built.
