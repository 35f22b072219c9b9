# `into` and `follow` stopped other users' tasks

Subject: The marker, steps and `follow`

**Found by** two models, testing 0.4.0 from outside. An `engineer` passed another user's job id to `into`, and read that job's locals. It also happened by accident:
her `follow` of her own saved job landed in the task of another user that was waiting for it.

**Cause.** Only an attach checked the role. A step marks the task that it comes to first, and the session attaches to that job afterwards. When that attach was refused, the session
showed the stop all the same.

**Fix.** The node that owns or runs the task checks before it marks anything (`forbids` in `agent/src/halt.rs`). The step raises `Forbidden`, and the task never stops. The session also
gives back a stop whose attach is refused.

That node may never have seen the session's credential, as a step comes to it from another node.

| option | verdict |
|---|---|
| Check in the session only | The task would stop first, and its arguments would travel. |
| Allow what an unknown session asks, as listings do | That is just the case of a reader on a third node. |
| Refuse an unknown session | An `oncall` engineer's `follow` would fail or not, by where the reader runs. |
| Have the node ask the session, and wait | A round trip while another user's task stands still, and one more state. |
| **The step's token carries the access** | Chosen. The node where a step begins got the order from the session itself, over TLS. It puts in "everybody", or the hash of the user's name. |

**Cost.** Up to 33 more bytes in a step's messages.

**Tests.** `test_stepping_into_another_users_job_needs_the_role` and `test_following_into_another_users_reader_needs_the_role` in `tests/debugger/test_roles.py`. Their `engineer` cases fail on 0.4.0,
and their `oncall` cases guard what it did.
