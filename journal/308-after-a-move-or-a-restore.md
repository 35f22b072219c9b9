# Clients and commands after a move or a restore

Subject: Restarts, backups and recovery

**Found by** models, testing from outside.

| how it showed | cause | fix | test |
|---|---|---|---|
| A client that ran through a restore, or a new founding, reconnected and then hung on every call | It dropped news of lives with lower incarnations than those it knew | A gateway names its cluster. In another, all known lives are over | `test_a_client_goes_on_with_a_cluster_that_was_founded_anew` |
| After a move of every folder, one node served alone and the others were refused | The newest copy was on a node that no join list named, and only a named address could lead to [a restarted cluster](301-starting-again-from-one-store.md) | A node also follows if its own store is a copy, or if it is on the leader's join list | `test_a_cluster_can_be_moved_though_no_listed_node_is_a_voter` |
| `down` of a folder that was moved while it ran stopped nothing, and said so with success | Nodes were found by the path on their command lines | The path of the lock that a node holds comes first | `test_down_finds_nodes_whose_folder_was_moved` |
| `up` killed healthy nodes that a trimmed `cluster.json` omitted | It had no other record of their addresses | The address is on the node's command line, and is listed again | `test_up_lists_running_nodes_again_that_the_file_omits` |
| A busy node that was evicted ran all later tasks on one core | Its next life began on the thread that it had pinned | The claim is undone when it is dropped | `a_node_that_is_no_longer_busy_or_ends_gives_everything_back` |

The second was my own mistake, made with that restart. A seeded run of moves, power cuts and rolling restarts found it, and so did a model that tested the change.
The join list may spell an address another way than its node does, so the node that restarts also remembers who answered there.

For the client, "an unknown life with a lower incarnation" would need no id. But a gateway that is cut off can show such a life too, and the client would then give up the present one for good.
