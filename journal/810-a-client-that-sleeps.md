# A client that slept for 20 s lost its running tasks

Subject: Links and clients

**Found by** a model, testing 0.5.0 from outside. After Ctrl-Z and `fg`, a task ran twice. With `max_retries=0` it was "lost with machine n0", which was sound.
The manual gave a client a minute out of reach.

**Cause.** Every channel ended after 15 s of silence, from either side. Only the client's waits knew of the minute.

**Rule.** Silence on a connection that is still open is borne for a minute. After a closed connection it is 15 s, as before.

- The gateway answers other nodes' pings for a silent client for 50 s, by the signal that it already had for a client behind a large value. The usual 15 s follow.
- While its own gateway is silent and no other answers, a client ends no channel and calls no node quiet. Otherwise it would queue backups that start as the link returns.
- A client that finds a gap between two of its turns counts that as an outage. A task that is lost in an outage, on a node that was not evicted, names the client.
  The gap is read from the wall clock, as the monotonic one stops while a laptop sleeps. A step of that clock can only change the wording, or spare a task a retry.

| option (reasoned, and not built) | why not |
|---|---|
| A minute for every channel to a client | The tasks of a killed script would hold their slots for four times as long |
| End a client's work as soon as its connection closes | A client that moves to another gateway closes one too, and so does a tunnel that restarts |
| End the channel, keep the attempts, and adopt them later | Loans and results are void with a channel, so each would need a way back |

**What stays.** A client whose gateway dies while it sleeps has nobody to answer for it, and loses its work after 15 s.

**Tests.** `tests/runtime/test_task_outages.py`. Four older tests made a lost channel by silence alone, and now close the client's connection too.
