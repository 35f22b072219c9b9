# Links after an outage, and on a busy node

Subject: Links and clients

Three seconds of silence make a machine lost. Twice a machine was silent for longer than anything was wrong with it. All figures are from
development builds on one shared 32-core host, with load averages of 20 to 140.

## TCP backs off

In [seed 432](96-slow-links-and-a-fourth-check.md) a step failed 1.1 s after a 2 s outage had ended. TCP sends again after 0.2, 0.6, 1.4 and 3 s.

My first probe, in network namespaces, showed nothing: after 2 s of deafness traffic flowed within 0.11 s. Only one link had been busy, so a
[detour](11-links.md) found others that had lost no packet. With all five peers sending tasks to the deaf node, every way to it was backing off.

| seconds from the outage's end to the next finished task; three runs | outage of 2.0 s | of 2.3 s | slowest task in 60 s at 30% loss |
|---|---|---|---|
| as it was | 1.36, 1.36, 1.35 | 0.97, 1.04, 1.06 | 1.62 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 1.24, 1.33, 1.28 | 1.05, 0.87, 1.04 | 1.53 |
| `TCP_RTO_MAX_MS` at its lowest, 1 s (8add83c has both) | 0.57, 0.48, 0.59 | 0.40, 0.20, 0.39 | 2.17 |
| **A fresh connection** (ab70bff) | 0.23, 0.22, 0.28 | 0.21, 0.03, 0.01 | 1.43 |
| all three | 0.23, 0.05, 0.26 | 0.07, 0.03, 0.03 | 1.55 |

The cap needs Linux 6.15, and adds nothing that these runs can show to a fresh connection. After 2.6 s the slowest of eight recoveries took 0.43 s, so the longest
outage that is safe is about 2.5 s.

Dialling every stalled link again would [feed on load](103-links-that-feed-on-load.md). But the kernel of a machine that is only slow still acknowledges. So a link is replaced
only if it has stalled *and* `TCP_INFO` shows a timeout, within an allowance. The old one stays, in case it is first. The kernel repeats a connection's
first packet only after a second, so every dial also starts a new attempt each 250 ms. That serves guests and heartbeats too.

`TCP_USER_TIMEOUT` was not built: it also ends the link to a slow reader whose window is full, and loses the old link before there is a new one.

**Steady heavy loss is no better**, as the last column shows. I had guessed that the same cause made those steps slow. A connection whose handshake
is under way as the outage begins still backs off, and so does one behind a TCP proxy, until it is closed after 5 s.

## An attach that took 6.7 s

That was probably not TCP either. An attach took 5.2 to 5.5 s in a fault run with each of three of the builds above, once when all nodes had only frozen. Finding the owner, marking the tree,
the sweep and the tracers' answers each had a limit of their own, 13 s in all. They now share 4.5 s, and the last two get at least 0.25 s each (a55ec72).
The price is that an attach beside a slow machine returns, or fails, where it would have waited. One that queues behind another sweep can take a second more.

## A busy node

On [800 machines](104-eight-hundred-machines.md) live voters were reported lost. Two faults can do that. No record says which did.

- **Tokio allows a task 128 reads and writes in one poll**, and all links share the driver's task. With news on that many links, a node read the oldest
  and then could write nothing. In a test with 300 busy guests, none got an answer in 20 turns. Links are now exempt (8972693).
- **Each link could read 512 KiB in a turn**, and no ping is answered until the driver has handled it all. They now share that much, with at least 16 KiB each (a1ac37d).

A session stepped on one node for 20 s. That node shared its core with spinning processes, and all the others sent it tasks.

| slowest step of each run, s | before | no limit on polls | and a shared read |
|---|---|---|---|
| 219 senders of 25 tasks a second; 1/26 of a core | lost, lost | 1.9, 1.4 | 2.0, 1.9 |
| the same; 1/46 of a core | lost, lost | over 5, lost | not run |
| 29 senders at full speed; 1/6 of a core | lost | lost, lost | 1.2, 1.3 |

Without the 16 KiB, the first row took 3.2 and 3.8 s. The node's own workers do not starve it: beside a task with 200 spinning processes on its core, no step took over 0.2 s.

## A spare gateway

Not built, as the search is quick enough. With two of seven nodes frozen, opening a session that names one of them took 2.0 to 2.3 s. With the gateway frozen or cut off,
`into` landed in 1.4 s, and failed in 2.6 to 3.0 s if its target was too. Each further silent address that is tried adds 0.24 s.

## A kill that slowed other jobs for 9 s

Not reproduced, and no cause was found in the code: once a node is evicted, nothing treats a killed one differently from a frozen one. I suspected a storm of dials. With 300 local nodes
at 5,000 empty tasks a second, the whole cluster made 45 refused dials in the kill's first second, and 32 others until the restart. Packets and CPU time stayed within their
usual spread. Job p99 was 37 to 67 ms in those eight seconds, and 31 to 59 in the seven before. 200 nodes gave the same picture. The build that showed it had about 300 links
on a node at saturation, and so may have met the limit of 128.

## Fault runs

Each had 17 episodes and 12 engineers. Seeds 505 and 506 had the shared read without its 16 KiB.

| seed | build | options | outcome |
|---|---|---|---|
| 501 | a55ec72 | `--flaky` | clean |
| 502 | a55ec72 | 40 ms, 10 ms, 2%, 2%, `--leader` | clean |
| 503 | a55ec72 | `--leader --crashes` | clean |
| 504 | a55ec72 | 25 ms, 10 ms, 1%, 1%, `--flaky` | clean |
| 505 | | 40 ms, 10 ms, 2%, 2%, `--flaky` | **`callers_of_a_paused_task_wait`, once** |
| 506 | | `--leader --crashes --saturate` | clean |
| 507 | a1ac37d | 40 ms, 10 ms, 2%, 2% | clean |
| 508 | a1ac37d | `--flaky --leader` | clean |

No step took over 4.4 s, and no attach over 4.9 s.

### Seed 505

| seconds | |
|---|---|
| -1.96 | A flaky spell of n0 ends. `leg` waits for `add`, which is to run there |
| -0.62 | `leg`'s `get` times out. Its own 2 s run out next |
| 0 | `add` is shown paused |
| 0.49 | The session hears that `leg` ran out of time. `route`'s timers, on `leg`'s owner, are held for the rest of the pause |
| 0.68 | The client is cut off for 5.5 s. Its timeout fires in the same instant, so it had not heard of the hold |
| 2.18 | It fires again, which broke the rule |

The hold could not pass `leg`, and so set out from its owner about 0.2 s before the cut. With no debugger, `leg`'s retry would have needed at least eight crossings of 40 ms and
a write to the store in that time. So these timeouts would have fired anyway, which is a stated limit, and no change to the system can reach a client that is cut off. Why two crossings took over 0.2 s is not
recorded; one lost packet would do it.

The rule gave a hold 0.5 s to pass before a cut, counted from the stop. Since 65cd99f it counts from the report of an ancestor's timeout, if that comes in the first 0.5 s. That passes this
one case more. It also blames a task timeout above a pause whose retry starts only afterwards, which it used to miss. That found nothing in the 965 pauses of seeds 445 and 505.
Seed 417 was not judged again.

### Seed 445 again

It ran once at 65cd99f, with 34 episodes and 12 engineers, a development build, and a load average of up to 87. No healthy machine was [reported lost](12-gateways-and-suspicion.md#a-gateway-that-had-just-taken-over). Two other rules broke.

- **`no_stop_is_missed`.** A session set a catch while it was cut off. Every node fell silent, and the call succeeded after 3.8 s. The job that was submitted next got to the nodes before
  the catch did. A catch that no node confirms now fails. One that only some confirm still succeeds, as one silent machine must not stop it.
- **`callers_of_a_paused_task_wait`, twice in one pause. This is open.** The leader and another node were killed 0.27 s before the pause, and one of them owned the saved job. The client's timeouts
  fired until a new owner took over, 5.8 s later. No result could have come in that time, so it looks like the stated limit. But the rule allows 3 s, and was left as it is.
