# Who may give up on a session

Subject: Attach, catch and a session's life

## The problem

Marked work waits on a node for its session's breakpoints. If the session has died, the node must unmark the work, which
then runs in a production process. If the session lives, that breaks a promise and misses a breakpoint.

To spare a stale marker the 15 s of grace, a node gave up after 2.5 s on a guest that had never answered and was not in the
directory. The fault run caught that twice ([finding 15](55-independent-check.md)). The first fix required a *complete*
directory, one that a voter had answered. Then a muted leader asked itself.

## Options

These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| A voter may not answer its own node | Two voters that are cut off together answer each other. |
| Trust the directory only with a lease | The lease shows that the node reaches the voters, not that they hear the session's gateway. A gateway that is cut off as a session opens hides it from all of them, and the session is promised 15 s to come back. |
| **Absence from a list proves nothing** | Chosen. It deletes the shortcut and the flag. |

The shortcut had bought little. A gateway answers at once for a guest that said goodbye, and an owner that has given a session
up tells its executors. What remains is a session that was killed, whose tasks wait for 15 s anyway.

## Three more of the kind

Reading every path to `end_session` found these. The fault run had shown none of them.

- After 15 s of silence a node with nothing *paused* ended the session without a lease. It now needs one, so a node that is
  cut off holds the work until it learns of its eviction. The price: if a debugger is killed while there is no majority, its
  work stays marked until there is one.
- A node that got its lease back could give up at once on a session that it had never reached, and which would never hear of
  it. Such a session now gets 15 s from the moment that the node is in touch again.
- A [resting](61-resting-subscribers.md) node that had lost the channel took the session for ended until its next command, and
  a session sends resting nodes none. The session now answers the node's report of the loss.

## A debugger that was itself frozen

It woke to find its channels reset, and blamed the machines. Its own clock is not enough to tell it otherwise: a laptop's sleep
stops a local cluster too, and then nothing has expired. So the session ends as expired only on both signs: it has just woken
from a long freeze, and a node that is still a member has dropped a channel that held a stop or a step.
