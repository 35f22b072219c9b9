# An error lost its `characters_written`

Subject: Pickles, errors and a script's values

**Found by** a model ([1806](1806-a-third-six-testers.md)). A task's `BlockingIOError` reached the client without it.

**Cause.** A built-in error's members were copied, and this one is a property.

**Fix.** It is copied by name.

**Test.** A case of `test_an_error_keeps_built_in_fields_that_were_assigned`.
