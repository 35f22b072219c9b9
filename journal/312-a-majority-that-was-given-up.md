# A majority that was given up ran beside its successor for good

Subject: Restarts, backups and recovery

**Found by** a model, testing [301](301-starting-again-from-one-store.md). After `--accept-data-loss`, the missing voters came back while the new cluster was down, and started the old one. When the new one returned, both served, and neither said so.

**That they start cannot be prevented.** They were off when the operator gave them up, so their disks are those of a power cut, and the silent node may be dead. A majority must come back from that.

**Cause of the rest.** Only a replica with no lease looked for a successor, and it remembered nothing.

**Fix.** Every replica calls absent voters and listed nodes each second. One that meets a cluster restarted from its own records that in its log, stops and logs an error. Its store is then no witness, even with the successor away again.
It follows the successor if it holds nothing later, and is otherwise refused and kept. Going back to it takes a token.

| option | verdict |
|---|---|
| Only log it | One key would go on having two results |
| Stop the successor | The operator chose it |
| End each node's life, and record nothing | It would join again through those that had yet to notice |

**Cost.** A token that is given to a node which was only cut off stops the others when the cut heals.

**Changed check.** `test_a_store_with_results_that_were_given_up_is_refused_and_kept` went back to the old stores with no option. It now checks that they wait, and gives the token.

**Test.** `test_a_majority_that_was_given_up_stops_when_its_successor_is_back`.
