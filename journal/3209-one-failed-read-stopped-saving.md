# One failed read stopped saving

Subject: Saved jobs and their store

**Found by** a model tester. One `pread` of the leader's state gave EIO. Reads and saves through one gateway then hung for the 200 s that were tried, with a healthy `status` and nothing in a log.

**Cause.** redb refuses everything after one failed call, but only a wrong checksum had the store opened again. The leader dropped the connection, and the gateway sent the same batch for ever.

**Fix.** Any failed read, write, resize or sync raises the store's alarm, whoever then drops the error.

**Test.** `test_one_failed_read_stops_nothing_for_long`.
