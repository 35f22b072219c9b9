# A catch in a wide job

Subject: Attach, catch and a session's life

A model tester set one catch in a production job of 10,000 children, and got no stop in 30 s. With 100,000 the job's node grew to 3 GiB and was evicted.

A match waits for an attach, and frees its slot meanwhile. The nodes go on testing its job, so that a retry can take its place. So each sibling matched in turn, until 1,000 stood in line, and the session's review of that line was cubic. The nodes gave the matches up after 2 s, and each new one attached to the whole job again.

- At most 16 matches of one job stand in line behind a full catch. Any other runs on at once.
- A job has one attach under way for its matches. Those that it has not reached share the next.
- The review asks once whether a catch is full.

The cost is that a second match in a job can wait for the first one's attach, which a silent machine can hold up for 4 s.

The tests are `a_full_catch_keeps_few_siblings_of_its_match_waiting` and `the_matches_of_one_job_share_an_attach`.
