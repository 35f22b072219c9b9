# Founders, join lists and a folder's name

Subject: Restarts, backups and recovery

**Found by** models testing 0.4.0. Four small bugs in how a node finds its cluster.

| how it showed | cause | fix |
|---|---|---|
| A wiped founder that still had `--found` started a second cluster, though its peers answered | It asked for the roster, which is empty on a node that has yet to join. A refused connection counted as "no cluster" at once | Any node with a store or a `voters` file bars founding. Silent addresses are asked for 10 s |
| A node never joined through the ninth address of its list | Only eight were used | The rest take turns, eight at a time, along with addresses that other nodes have given |
| Voters at new addresses all reached a listed node with no vote, and never met | That node noted where they were, and told nobody | The answer to a recovering node carries the addresses that the answerer knows |
| In a folder whose name is not UTF-8, the store went to a sibling folder, so a move or a backup lacked it | The path came from the text that `status` shows | The control group is given the real path |

Waiting for every listed node before founding would also cover peers that boot more than 10 s late. But the manual founds the first node alone, and a list may name machines that do not exist yet.
So that case stays a known issue. The nodes of the first cluster refuse the second, and keep their stores.

**Cost.** A founder whose listed peers are all down serves 10 s later, once.

A store that 0.4.0 put in such a sibling folder (with U+FFFD in its name) has to be moved into the real one by hand.

**Tests.** `tests/control/test_recovery.py` has one for each row.
