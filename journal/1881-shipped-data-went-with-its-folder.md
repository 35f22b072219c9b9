# Shipped data went with the client's folder

Subject: Module state

**Found by** a model that tried [1550](1550-rows-went-to-the-nodes-cache.md). The client removed a folder of `py_modules`, and a running worker lost its data.

**Cause.** A worker chose the client's folder once, as it started.

**Fix.** Each launch checks those folders' inodes, at one `stat` each. If one has gone, the bundle changes, and new workers use the copy.

A file that the client edits in a live folder still reaches tasks on its machine, as it reaches a plain call. One `__file__` cannot lead both to a snapshot and to the client's database, and the snapshot lost rows. Other machines have what was shipped.

**Test.** `test_a_task_reads_shipped_data_once_its_folder_has_gone`.
