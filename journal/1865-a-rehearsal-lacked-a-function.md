# A harmless statement was refused for the program's own SQL function

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**Cause.** The rehearsal's copy lacked what `create_function` had given the connection.

**Fix.** It gets those that an import creates. So such a function is called in the trial too.

**Test.** The `expired` cases of `test_an_import_leaves_a_row_that_a_foreign_key_names`.
