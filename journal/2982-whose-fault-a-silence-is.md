# Whose fault a silence is

Subject: Links and clients

Two messages sent their readers the wrong way, in a model-made trial.

## A refused client

The cluster came back as another build. The client missed deadlines for 60 s, and then said "Connection refused" of an open
port. It had kept the reason from the first 2 s of the outage, when the port was still shut.

| option | why not |
|---|---|
| Only bring the reason up to date | The service still misses deadlines for a minute, with no cause shown |
| Fail at the first refusal | One wrong node, or a member's old address that another cluster has taken, would fail waits that were promised a minute |
| End the client, as a revocation does | An operator who goes back to the old build would have to restart it |
| **Fail as a new client would, and keep dialling** | Chosen, with the first |

A first connection fails once three nodes have refused. A running client now does so once it has had no gateway for 2 s, and
three addresses of its cluster file have refused, or all if there are fewer. Members' addresses do not count.

## A debugger with no link

It said "machine n0 has stopped answering" of a sound node. The report must still come within 5 s, so it cannot wait to learn more.
But the link layer already knows enough. It leaves a silent gateway after 1 s, and a peer is reported after 3. If no other
node has answered by then, the silence says nothing of that peer.

The report is then "this debugger can reach no node (the reason), so machine n0 is out of reach". Any other `MachineLost` that
is raised meanwhile ends with the first half. It does not say that the laptop's link is down: through one forwarded port, or with
one node, a dead node looks the same. The event's kind and the error's type stay, since programs handle both cases alike.
