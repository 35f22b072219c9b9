# A key outlived a debugged script's embedded cluster

Subject: Front ends and debugged scripts

**Found by** a model, as what [420](420-the-scripts-own-init.md) left. A script starts two embedded clusters in turn, and submits `key="today"` to each. Debugged, the second got the first one's result.

**Cause.** The store is on the debugger's node, which lasts as long as the script.

**Fix.** Each embedded cluster after the first has a number, which goes into the digest of its keys. The script counts them, and its node's workers have the number in a variable.

| option | verdict |
|---|---|
| Erase the store at `shutdown` | It needs a request that deletes all results, which no real cluster should have, and nodes remember results too. |
| Number the first as well | A job's id would then differ from the undebugged one in every script. |

**What is left.** From the second cluster on, a keyed job has another id than it would undebugged, and than another process would give it. An earlier cluster's result can still be read by its id.

**Test.** `test_a_key_ends_with_its_embedded_cluster`.
