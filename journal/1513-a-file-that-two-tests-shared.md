# Two tests met in a file named `rows`

Subject: Checks from outside, and users' trials

**Found** by the whole run: two programs of `state_connections.txt` gave "file is not a database" on Python 3.14.

**Cause.** Their tasks open `rows` in the node's folder, which is the checkout, and leave it empty. That stray file was wrongly put down to `test_known_conflicts.py`, which was then started in its own folder.
Its script's `os.chdir` so became no change, and did not travel. Its task then wrote text to the checkout's `rows`.

**Fix.** That edit is undone. Starting all such scripts in their own folders was tried too, and failed three tests.

**Left.** The two programs still leave the empty file. And an `os.chdir` to the folder that a script began in does not reach its tasks, which has no test.
