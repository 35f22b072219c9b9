# Voters compare digests of their jobs and results

Subject: Saved jobs and their store

This entry is model-made.

**Problem.** [Branches](3200-branches-of-the-log.md) prevent new forks, but an earlier release may have left one, and machines that go back with their memory all seem intact. Such stores have equal logs and different results, so the answer changes with the leader.

**Rule.** Each store keeps the exclusive or of a hash for each job and each result. It copies that at the entry with which a leader starts its clock or notes that a voter has caught up, and reports the copy. A leader answers only once a majority has its own, and refuses while any replica has another, or has passed that entry without one.

| option | verdict |
|---|---|
| A hash of all rows | Replicas that applied one entry under different releases may rightly have different rows, such as those for listings |
| A chain over the entries | It starts at the upgrade, so it sees no earlier fork |
| Comparing at every entry | A store's state is served only when it leads, so once for each leader is enough for safety |
| The smaller side exits, and the rest go on | Both sides may have handed out results, so only an operator can choose |
| **A sum that is kept in a row** | Chosen. A snapshot carries it, and an earlier format gets it by one scan |

A result's hash covers its job, the time at which it was saved and its first 60 KiB.

A first draft compared any leader's digest. A store that had applied an old leader's entry under format 9 has none for it, so an upgrade would have looked like a fork for a moment. Only the present leader's counts.
It also took a digest only as a leader began. The test then failed by chance: the rolled-back voters had won the same term again, and both sides had the same digest at the same entry. That fork would have shown only at the next election.

**Cost,** not measured. A saved job hashes its result twice and writes one more buffered row three times. A new leader waits for one round of reports, which are asked for every 10 ms meanwhile. The first opening of an earlier format reads the start of every result.

**Tests.** `test_stores_that_have_parted_unseen_save_and_serve_nothing`. The pinned entries check the kept sum against a scan.
