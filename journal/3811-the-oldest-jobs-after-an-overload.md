# The oldest jobs after an overload

Subject: Scheduling, retries and cancelling

A model tester overloaded twelve nodes on one core, and some jobs were unfinished 45 s after the load had ended. It did not trace them: a backlog, or a starved client?

I offered the same cluster 2,304 jobs of seven tasks over 20 s, from twelve clients, which was over three times what it could do. In one run of a development build:

- It ended 153 to 223 jobs in each 5 s after the first, until none was left, 46 s after the load. No node was evicted.
- Each client's last job ended between 62 and 66 s, so none was starved.
- Jobs ended roughly in order, with a long tail. Of those from the first two seconds, half had ended at 5 s and the last at 32 s.

So it was a backlog, and nothing was changed. I did not trace that tail.
