# A rollback of most voters overwrote the only copy of later results

Subject: Restarts, backups and recovery

**Found by** models testing 0.4.0, and left open in [303](303-copies-and-rollbacks.md). Two of three voters are rolled back in place, and restart while the third is off. They wait 15 s and go on. The
third comes back with the later results, and Raft overwrites them with no word.

**That they go on cannot be prevented.** Take two runs. In the first, the power fails at some moment and the third machine never boots again. In the second, the disks are snapshotted at that moment, the cluster runs
on, and two disks are rolled back. The two nodes have the same bytes and hear the same silence in both. They must go on in the first, after some finite time, as a cluster outlives a minority of its machines. So they go on in
the second if the third is later than that. Only something that was not rolled back could tell the runs apart.

**Cause of the overwriting.** The rolled-back voters used the same terms and indexes again, so the late one could not even see that its log was another. Where the ids were equal, Raft took different entries for the same.

**Fix.** A majority that restarts without some voter leaps to a term that no leader has had: the wall clock in microseconds, and at least 2^20 more. The state records the last entry before each leap, and every floor
carries the last four. A store with a job, a result, a revocation or an applied entry in such a gap is renamed `store.left-out-TIME`, its node logs an error, and it fetches the cluster's store. `docs/recovery.md` says how to read it.

My first version looked only as a store was opened. A voter that had been frozen or cut off, and never stopped, was still overwritten. It now ends its life at the first entries from beyond a leap, and so opens its store again.
The test of that found more: its roster had higher versions than the cluster's, so another voter took it for news, thought itself evicted, and then waited for an operator. A roster now carries its term, and one from before a leap is ignored.

| option | verdict |
|---|---|
| Always wait for every voter | A power cut with one dead machine would need an operator |
| A witness outside the data folder | A snapshot of the whole machine rolls that back too |
| A new cluster id for each such restart | It must be written on one voter first, so the others would be unsealed for a while, and the number of voters would fall |
| Save the commit index, and keep only what is known to be confirmed | It lags by one write, which is the last result, or costs a sync for each |
| Keep whatever Raft truncates | A snapshot or a dismissal destroys a log without truncating it. Deposed leaders truncate all the time |
| A random leap | The lost branch could have the higher term, win an election, and overwrite the live one |
| Stop the cluster when the late voter shows the loss | Both logs have confirmed results by then, and the tail may just be unconfirmed |

**Cost.** A late voter whose last entries were never confirmed sets its store aside too, and it takes disk until the operator deletes it. Each opening of a store reads its unapplied log once more.

**Still open.** The later results are not served, and their keys run again. If one of the majority never stopped, there is no leap: that needs a rollback, a cut and a silent voter at once.

**Tests.** `test_a_late_voter_keeps_the_results_that_rolled_back_disks_left_out`, which also reads the result from the kept store, and `test_a_late_voter_that_missed_nothing_keeps_its_store`.
