# A task started with a part of a library that only another client imports

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). One client imported `pay.testing`, and another's tasks then had the fake backend.

**Cause.** Servers were matched to code by top-level names.

**Fix.** They are matched by full names. A bundle lists those in its imports, and the node learns the rest from that version's workers, as before.

**Cost** (not measured). Programs that use different parts of one library share fewer servers.

**Left.** A part that the library itself imports as another client's task runs, and one that the code names in a branch which it never takes.

**Test.** `test_another_clients_import_does_not_change_a_task`.
