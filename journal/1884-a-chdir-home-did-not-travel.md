# An `os.chdir` to the first folder does not travel (open)

Subject: Module state

**Found by** the suite ([1513](1513-a-file-that-two-tests-shared.md)). With `os.chdir(os.path.dirname(__file__))`, tasks had the script's folder only if it was started elsewhere.

**Cause.** The folder travelled if it differed from the first.

**What failed.** It was made to travel once `os.chdir` had been called. Then any change that was undone, as by `contextlib.chdir`, moved all later tasks out of their node's folder. The whole suite showed that, in `test_new_workers_start_in_the_folder_that_has_replaced_the_nodes`, and the fix was taken out.
The fix left to try counts only a `chdir` that names the folder which it is already in.

**Test.** `test_a_change_to_the_folder_that_the_script_began_in_travels` is expected to fail.
