# A takeover charged a join to the deadline

Subject: Saved jobs and their store

**Found by** a model tester. A job with `deadline=5` returned at once and waited 7 s for an unread child. Its owner was killed, and it stored `DeadlineExceededError` without running again.

**Cause.** The store keeps when a job with a deadline was submitted, and gives its next owner what is left. It knew nothing of joins.

| option | verdict |
|---|---|
| Store each stop and start of the deadline | Reasoned. Two writes for each join, and a new format. A job that had used most of its time would still fail for a fault that came after it had returned |
| **Drop the stored start at the first join** | Built. A pause already did so, and the two now share `saved::forget_start` |

**Cost.** One write, with the job's arguments, for each job that has a deadline and joins. If such a job then loses its owner and its attempt, it has its whole deadline again.

**Test.** `test_a_lost_owner_does_not_charge_a_join_to_the_deadline`.
