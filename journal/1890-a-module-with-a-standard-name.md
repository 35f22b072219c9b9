# A late import passed over a module with a standard name

Subject: Module state

**Found by** a model, as what [1552](1552-a-late-import-found-another-module.md) left. A function's `import secrets` got Python's, and not the program's.

**Cause.** Every standard name was barred from the search.

**Fix.** Not one that the client has yet to import, if a folder ahead of the standard library has it.

**Test.** `test_a_late_import_prefers_the_programs_module_to_a_standard_one`.
