# A module's marker was another object when a task returned it

Subject: Pickles, errors and a script's values

**Found by** a model, trying ordinary programs on 0.5.0. 0.4.0 has it. `get(find.remote(key)) is lookup.NOT_FOUND` was false.

**Cause.** Only a client sent a module's bare `object()` by its name. It finds the name among the origins that it records, and a worker has none.

**Fix.** A task's pickler looks through the shipped modules when it first meets a bare object. A reader that lacks that module or name gets a new object, as before: a client imports nothing for it.

**Test.** `test_a_modules_marker_keeps_its_identity_on_the_way_back`.
