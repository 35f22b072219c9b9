# A session's end is one fact

Subject: Attach, catch and a session's life

## The problem

In 0.3.0 each runtime decided alone that a session was over, when its channel had been silent for 15 s. It then removed the
markers, and retried without asking. The session might be alive, with a task paused elsewhere. A client that was frozen for
40 s ran a second copy of a paused task that way, and the largest group of the [last failing seeds](116-late-news.md#the-last-million)
was a node that dropped new work when its lease came back. Five mechanisms patched it: a client's second call to the session,
a saved marker that was erased late, the session's list of peers that bypassed it, its consultation of them before each
word, and a second report after a new attach.

## The options

| option | verdict |
|---|---|
| The channel ends as before, and both sides resend their state | Not built. Each kind of message needs its own repair: pauses, resumes, steps, disarms, questions, answers and cancellations. Every later message would need one too. |
| **Silence never ends the channel** | Chosen (b388c61). A channel already resends across changes of route, so this is one flag in `net`. A long outage becomes a long stall, which the engine already handles. |

What is left to decide is when to stop waiting, and the control group does that.

| option | verdict |
|---|---|
| Every session renews a lease through Raft | Not built. It writes to the log for each session all day, and ends a laptop's idle session when the lid closes. |
| A node that misses a session orders its end | Not built. With a catch set, 800 nodes would dial the leader at once. |
| **The lease is the gateway's list of guests** | Chosen. Heartbeats already carry that list, and now carry the sessions that a node misses. A majority of voters expires one that is missed and has been unlisted for 2 s. It costs one byte a beat, and one log entry for each death. |

A session that lives and cannot reach one node must not hold a caught production job there for good. I first planned for the
session to ask for that node's release. But after a cut in one direction the session may never have heard of the node. So the
node asks, after five more seconds with a lease, and the voters tell both. A released node resumes its pauses and stops nothing,
but **keeps its markers**. Its retries still ask, so it can make no second copy. If one has waited 45 s more, the node asks for the
session's end. A client may not ask for that, or any engineer could end another's session.

## What it gives

| | 0.3.0 | now |
|---|---|---|
| A client frozen for 40 s, with a caught task paused | a second copy | the retry gets the paused task |
| The paused task's machine frozen for 22 s, with no majority to evict it | the session forgot the stop | `machine_back`, still paused |
| A frozen debugger's tasks resume after | 15 s | 17 s in the test, and at most about 20 |

All five patches are deleted. Of 60,000 seeds from 160,000,000 and 15,000 storms from 1,160,000,000, at d3ef6d8, none failed for a lost
session. One failed on a race, and one on a second copy after an attach.

## Wrong guesses

- I expected the simulation to pass unchanged, and 64 of 8,000 seeds failed. Sixty were its rule for a dead client, which counted as
  awaited for as long as any channel to it was open. The rest reset a session's channel, which only a malformed message can now do.
  That fault no longer applies to such channels. If it ever happens, the node takes the session for ended, and tells it so.
- A session's channel to a killed client stays open too, as no one evicts a client. The session then took that client for a live
  subscriber. It now counts one as silent after 15 s, and pings it once a minute.

## What is left

A session that is cut off together with an evicted node can still move a paused thread there, as before.
A release has no test on real processes, as it needs a cut between two peers that both reach the voters. The simulation has that cut.
