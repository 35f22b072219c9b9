# An import emptied a database that it had attached

Subject: Code, files and packages

**Found by** a model that tried [the check of an import's SQL](1372-an-imports-sql-emptied-a-table.md).

**Cause.** Only the file that a connection opened first decided whether it was checked. For the same reason, a harmless statement on an attached table was refused if the first file was the client's.

**Fix.** In a program that mentions `ATTACH`, every connection is traced. Once one has attached a file, SQLite is asked which file holds each statement's table, and the statement is judged for that file.

**Test.** `test_an_import_leaves_the_rows_of_a_database_that_it_attaches`.
