# A namesake kept the client's records

Subject: Code, files and packages

**Found by** a model's review. A node had the client's host name but its own disk, as a container can. Its tasks appended their records to their own file of that path, and the client's log had 0 of 5.

**Cause.** An equal host name was taken for the same disk.

**Fix.** The client also names its boot, and the device and inode of the log's folder. A worker that finds others sends its records to the client. A saved job whose submitter has gone still goes by the name, as the machine may have rebooted, and it has nowhere else to write.

**The same mistake elsewhere.** `_files/worker.py` asks the host's name in several places. Most then guard more, or check the client's process too. They were read, and not changed.

**Test.** `test_a_worker_appends_to_no_log_in_another_folder_of_the_same_path`.
