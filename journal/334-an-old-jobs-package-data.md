# A job that 0.3.0 saved lost its package's data

Subject: Saved jobs and their store

**Found by** a model, testing the upgrade to 0.4.0. An unfinished job read a file with `importlib.resources`. The file was on the node at the client's path, as 0.3.0 asked, and the saved result was `FileNotFoundError`.

**Cause.** 0.4.0 points resources at its copy of the bundle, which has a link for each file that stayed at home. A bundle of 0.3.0 lists no such files.

**Fix.** For such a bundle, the copy links whatever the node has in each package's folder. Falling back for any missing file was rejected, as a new job would then see files that its client never had.

**Test.** The last in `tests/stored/test_stored_by_releases.py`, on a folder that 0.3.0 wrote. Its package was imported through `/proc/self/cwd`, so that the stored path leads to the test's own folder.
