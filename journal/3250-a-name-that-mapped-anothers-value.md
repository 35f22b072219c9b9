# A file's name mapped another client's value

Subject: Refs and large values

**Found** by a model tester. An actor had fetched a call, which was then cancelled and its argument freed. The call still ran, with a value that another client had put since.

**Cause.** A worker finds a large value by the node's descriptor, and checked only the inode number and the length. On ext4 both the descriptor and the inode number go to the next file.

**Fix.** Every value's file ends in the value's serial and a byte that says whether it is complete. The serial is written before any reader has the name, and the reader checks it and the exact size on the descriptor that it then maps. So the check is never of a value's own bytes, and no stale name, whoever has it, maps anything. The cancelled call now fails to load, and does not run.

**Not chosen.** Holding the arguments until the instance drops the call would mend this reader alone. A trailer that is written last leaves a reader unable to tell an unfinished file from a shorter stranger's, for which the old code could wait for ever.

**Cost.** Two small writes for each large value, one of them on the node's own thread. Not measured.

**Test.** `crates/ring/tests/names.rs`.
