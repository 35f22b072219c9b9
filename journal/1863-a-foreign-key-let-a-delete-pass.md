# A foreign key let an import's `DELETE` pass

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. The client's customers were gone, as an order named one of them.

**Cause.** The rehearsal enforces foreign keys, and took any broken constraint to mean that the real statement would fail too. SQLite does not enforce them by default.

**Fix.** A broken foreign key proves nothing, so the statement is refused. So is one that had changed rows before it failed, as with `OR FAIL`.

**Test.** `test_an_import_leaves_a_row_that_a_foreign_key_names`.
