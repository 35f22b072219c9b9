# In a `working_dir`, a file could win over a package of its name

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. With `rates.py` beside `rates/`, a task's import got either.

**Cause.** The last in the folder's listing won.

**Fix.** Such a file travels as data.

**Test.** `test_a_package_in_a_working_dir_wins_over_a_file`.
