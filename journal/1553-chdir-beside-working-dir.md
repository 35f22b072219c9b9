# `os.chdir` was ignored beside `working_dir`

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). After `os.chdir("eu")` a task read `rates.txt` for `eu/rates.txt`.

**Cause.** A worker passed over the client's folder whenever there was a `working_dir`.

**Fix.** A change since `init` travels, in a field of its own, so a job that an earlier release saved starts where it did. A folder inside `working_dir` becomes that folder of the copy. A change before `init` does not count, as tasks are to start in `working_dir`.

**A wrong turn.** The first version compared paths, so a client whose folder had been renamed seemed to have moved. An existing test showed it. It now compares inodes.

**Test.** `test_a_change_of_folder_after_init_travels_beside_working_dir`.
