# Clients with equal `py_modules` shared one writable copy

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). A second client's task read a data file as the first one's task had rewritten it.

**Cause.** A copy is named by its bundle's digest, and only `working_dir` made that differ between clients.

**Fix.** What [shows a worker that it is beside its client](1550-rows-went-to-the-nodes-cache.md) has the client's pid, so each has its own bundle. A package that travels by itself still has one copy for all, and a task that opens one of its files for writing raises.

**Cost** (not measured). A new run with `py_modules` finds none of the last run's workers.

**Test.** `test_a_client_does_not_find_what_another_wrote_in_py_modules`.
