# An uploading client was taken for dead

Subject: Links and clients

**Found by** a model, testing from outside with shaped links. A client on 600 kbit/s submitted a job with an argument of 3 MB. Every node but its gateway gave it up after 15 s, and its tasks with no retries failed as "lost with machine".

**Cause.** [463](463-backups-flood-a-slow-download.md) keeps a client that a node still hears. But its answers to the other nodes waited on the gateway's link, behind up to 2 MiB of the upload and the socket's buffer.

**Fix.** While a client's link is slowly carrying large frames, its gateway answers each node's ping of it with word that it is heard. The ping goes on as before.

| other option | verdict |
|---|---|
| Let small packets overtake in the link | The kernel and the network hold megabytes too, out of reach. |
| Answer by shortcuts | A client has none to a node that has had few of its tasks, and may be able to reach only its gateway. |

**Cost.** One small packet between nodes for each such ping. A client that freezes is given up 15 s after its buffers have emptied.

**Test.** `test_a_client_that_uploads_slowly_keeps_its_other_tasks` in `tests/runtime/test_task_slow_links.py`.
