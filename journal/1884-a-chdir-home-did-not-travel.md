# An `os.chdir` to the first folder did not travel

**Found by** the suite ([1513](1513-a-file-that-two-tests-shared.md)). With `os.chdir(os.path.dirname(__file__))`, tasks had the script's folder only if it was started elsewhere.

**Cause.** The folder travelled if it differed from the first.

**Fix.** It travels once `os.chdir` has been called. So tasks also have the client's folder after a `contextlib.chdir` has ended, as plain calls do.

**Test.** `test_a_change_to_the_folder_that_the_script_began_in_travels`.
