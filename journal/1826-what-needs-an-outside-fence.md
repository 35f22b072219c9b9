# What needs a fence outside the cluster

Subject: Restarts, backups and recovery

Six losses of a confirmed result stay open. This entry has the proof for each, and replaces the shorter ones in 1001, 1250 and 1521 to 1523. It is model-made.

Four things are required of the store.

- **P:** after a power cut, saving goes on with no operator once every disk in use is back.
- **L:** a running cluster goes on with no operator when it loses a minority of its voters, with their disks.
- **T:** an operator can go on from one store or from a backup, while no other node answers.
- **C:** a client needs nothing but its cluster file.

A node acts only on its disks, its memory, its command and its messages. In each row, the nodes and the client that take the last step have the same of all four in two runs.
In the harmless run they must run the job of a new key K. So they run it in the harmful one too, where K has a confirmed result elsewhere.

| loss | harmless run | what the harmful run adds | why they must save | why K was confirmed |
|---|---|---|---|---|
| Old nodes after a restore | Backup, power cut, all boot | While they are off, other machines restore the backup, confirm K and stop. This client never reached those | P, C | T |
| A token to a replaced disk | n0's disk is replaced and destroyed. Power cut, all boot | That disk was kept. While they are off it takes a token on another machine, confirms K and stops | L, P | T, as the old disk cannot know that it was replaced |
| A token to a machine that is then rolled back | Power cut, all boot | While the others are off, n0 takes a token and confirms K. Its whole machine is then put back | P | T |
| A majority that is only cut off | n0 dies | n0 is only cut off, takes a token and confirms K | L | T, as a cut and two deaths look alike to n0 |
| A founder's whole machine | A cluster of one loses power, and boots | In between it grew and confirmed K, and its machine was put back. The others are off | P | Plain use |
| Every voter | Power cut, all boot | In between they confirmed K, and all were put back | P | Plain use |
| A voter's memory | Of A, B and L, L dies while A lags and B stalls | In that stall B really ran, and confirmed K with L. It was then put back with its memory | L | Plain use |

The time of day tells no pair apart, as a power cut or a stall can be of any length. Each needs a witness that the harmful run changes and the last step can read: a lock in an outside service, a hypervisor's count of rollbacks, or the operator's moving of the folders.

## The witnesses that there are

Wherever the harmful run does leave a trace within reach, it is now used.

| trace | entry |
|---|---|
| The new cluster is running | [1318](1318-a-restored-cluster-calls-the-old-voters.md), [1825](1825-a-tokens-cluster-called-nobody.md) |
| The client has a restored cluster's file | [1522](1522-old-nodes-that-moved-after-a-backup.md), [1827](1827-a-client-at-an-earlier-restore.md) |
| The machine's other folder was not put back | [1521](1521-a-founder-forgot-its-cluster.md), [1823](1823-a-machine-forgot-its-token.md) |
| The machine's memory was not | [1523](1523-every-voter-rolled-back.md) |
| The store knew that it was leaving | [1824](1824-a-drained-store-took-a-token.md) |

## Two stricter rules that were built

Each made its expected failure pass, in one run. Neither is in the product.

**Wait for a replaced disk after a full stop,** as for a former voter. A voter was then wiped and caught up again, and all three rebooted. Saving waited for the token, which breaks P.

**Go on without a voter only if a majority never stopped,** so that no note in memory counts. Five voters then lost two, and a third's process was restarted. Saving waited for the token, where every release goes on by itself.
That would be a price worth paying if it ended the loss. But the test can only imitate a snapshot of memory, by putting the notes back and starting a new process. A real one resumes the old process, which has never stopped and may see no gap in its clock.
So the rule would pass the test and leave the last row as it is. It would mend only a machine whose node is restarted after such a rollback, or whose volume ran elsewhere as a clone. That part is reasoned, as no real snapshot was tried.
