# With no extended attributes, a second set-up emptied the first one's file

Subject: Code, files and packages

**Found by** a model, in [1374](1374-two-first-workers-emptied-one-file.md).

**Cause.** The mark on such a file was only an extended attribute.

**Fix.** Where the file system has none, the mark is a hidden `.NAME.hopstep` beside it. A mark in the node's own folder would not reach another machine, and network file systems are those that most often lack them.

**Cost.** That file stays. A later run finds it stale.

**Test.** `test_a_second_workers_set_up_leaves_the_first_ones_rows_on_any_file_system`, in which a patch stands for such a file system.
