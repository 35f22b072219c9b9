# A hung disk held tasks that use no file

Subject: Code, files and packages

**Found by** a model tester, who froze the file system under one node of four. Its tasks hung past their `timeout`.

**Cause.** A worker writes each newly compiled module to the node's cache before it goes on.

**Fix.** Another thread writes, and the import waits for it for at most 250 ms. While one write hangs, no other begins. With the tester's script, none of 30 jobs hung.

Evicting a node whose disk hangs was rejected: a stall of shared storage would evict them all. Reads are as before, since a thread for each would slow every cold start. So a task still waits for a read that the kernel cannot answer from memory.

**Test.** `test_a_write_to_the_cache_of_bytecode_that_hangs_holds_no_task`, which puts pipes in the way and needs no mount.
