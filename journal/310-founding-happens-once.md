# A founder that lost its disk started a second cluster

Subject: Restarts, backups and recovery

**Found by** models testing 0.4.0. The first fix made a node with `--found` and an empty folder wait 10 s for its join list. Peers that booted later than that met a new cluster, which ran confirmed keys again.

**Cause.** To such a node, a lost disk and a first start look the same. Waiting for every listed node is right for the first. It hangs the second, wherever a script waits for the founder before it starts the rest.

**Fix.** The evidence is kept with the credentials. `credentials create` writes a file `first-start` beside `node.pem`, and the first node that serves deletes it. Only with that file does a founder give up on silent nodes.
Without it, it waits until each listed node has said that it knows of no cluster, and logs for whom. It also listens for 3 s, as replicas now call absent voters and listed nodes each second, so a founder with no join list hears of a running cluster.

A founder now answers while it waits. Before, nodes that all had `--found` were silent to each other, and each started a cluster. The one with the least name now does.

| option | verdict |
|---|---|
| Always wait for all | Hangs every script that starts its nodes one after another |
| A mark that founding leaves beside the credential | It is absent on a rebuilt machine, and absence would mean "go ahead". The file's absence means "wait" |
| The credential's age | Automation that passed with new credentials would hang a day later |
| Serve at once, but save nothing until all have answered | Nodes that joined meanwhile would all have to forget that cluster |

**Cost.** On machines that were given only `cluster.json` and `node.pem`, the first start needs every listed node up, and takes 3 s more.

**Still open.** A founder that lists no other node, while all the others are down, has exactly the files and the silence of a first start of one machine, which must work.

**Tests.** `tests/control/test_recovery.py`: `test_a_wiped_founder_waits_for_every_listed_node_however_late`, `test_a_wiped_founder_with_no_join_list_hears_from_its_cluster` and `test_nodes_that_all_have_found_start_one_cluster`.
