# Thawed voters skipped two of a restart's waits

Subject: Restarts, backups and recovery

**Found by** a model that tested from outside. All voters were frozen, and woke together.

- A former voter had taken a token meanwhile. They gave its key a second value.
- Their backup had been restored meanwhile. They finished a job in the half second before the new cluster's call, with a second value.

**Cause.** [A thaw](1312-frozen-voters-that-were-given-up.md) had its own short rule, and two later fixes reached only the rule for a restart.

**Fix.** If there is a former voter, only a voter that never stopped can vouch, and otherwise they go on as after a restart. And a leader answers no request about jobs for a second after it wakes.
Holding Raft's calls for that second would bring an election, and would not hold an only voter, which makes none.

**Cost.** After a freeze of the leader for over 2.5 s, saving takes a second longer to go on.

**Tests.** `test_voters_wait_for_a_former_voter_that_has_had_a_token`, `test_voters_that_wake_leave_a_restored_cluster_a_second_to_call`.
