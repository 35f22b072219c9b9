# A renamed log was emptied

Subject: Operating and security

**How it showed.** A model-made tester read it in the code, and the test confirmed it. If `node.log` was renamed and none was created, the node emptied the renamed file at 16 MiB.

**Cause.** It copied by name, and truncated by descriptor.

**Fix.** A full log that no longer has the name is left alone, and the node starts a new one.

**Test.** In `tests/cluster/test_command_outcomes.py`: `test_a_log_that_was_renamed_is_not_emptied_when_it_is_full`.
