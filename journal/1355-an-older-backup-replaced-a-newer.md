# An older backup replaced a newer

Subject: Operating and security

**How it showed.** A model-made tester read it in the code, and the test confirmed it. Of two backups to one file, the one that began first could end last.

**Cause.** Each renamed its draft over whatever was there.

**Fix.** A backup's file is dated by its start. If the file has changed meanwhile and is dated later, the command fails and keeps it. A lock for the whole run would let one suspended command stop all later backups.

**Test.** In `tests/cluster/test_command_outcomes.py`: `test_a_backup_that_ends_last_does_not_replace_a_later_one`.
