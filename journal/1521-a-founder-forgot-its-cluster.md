# A founder that lists nobody forgot its cluster

Subject: Restarts, backups and recovery

**Found by** a model's reading, in [1000](1000-what-a-disk-cannot-say-of-itself.md).

**How it showed.** The founder's data folder was rolled back to when it was alone. It rebooted while the others were off, and gave a key a second value.

**Cause.** All that it knew of the others was in that folder and in its memory.

| option | verdict |
|---|---|
| It keeps the only vote | Worse: the rollback then destroys the only copy |
| It needs a token after every reboot | Every cluster of one would, and that must need nobody |
| It refuses all joins until it lists another node | Breaks each documented way to grow from one node. And the list is only a file outside the data folder that says that there are others |
| **It writes such a file itself** | Chosen |

**Fix.** A node that lists nobody copies its `voters` file to `voters-of-NAME.txt` beside its credential, once there is a second replica. That begins with the first learner, ahead of any second vote.
An only voter whose log ends before the entry in that file waits for the others or a token. If it cannot write there, it takes no joiner, and the joiner's log says what to do.

**Cost.** A founder with a read-only credentials folder must list another node before its cluster can grow.

**Left, with no fix inside the cluster.** If the whole machine is rolled back, so is that file, and so would a join list be. Its disks, command and network are then those of a cluster of one after a power cut, which must save.
`test_a_founder_whose_whole_machine_is_rolled_back_to_when_it_was_alone_saves_nothing` is expected to fail.

**Tests.** `test_a_founder_that_lists_nobody_saves_nothing_after_a_rollback_and_a_reboot`, `test_a_founder_that_could_forget_other_nodes_takes_none_until_it_lists_one`.
