# An exit handler could not delete its import's own row

Subject: Code, files and packages

**Found by** a model's review of [1680](1680-a-guess-never-drops-a-version.md). Each worker left its pid in a table of live processes.

**Cause.** With nothing from tasks to save, every `DELETE` was refused.

**Fix.** A `DELETE` with a `WHERE` runs on a table to which this worker's import has added a row of its own: one with a computed value, or any if the client has not had that import. [Other such rows](1855-a-careful-seed-changed-rows.md) are no longer added.

**Test.** `test_a_handler_deletes_the_row_that_its_import_added`.
