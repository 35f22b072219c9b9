# A trial of a backup was refused for production's restore

Subject: Restarts, backups and recovery

**Found by** a model, testing from outside. A trial had its own `--credential`, in a shell whose `HOPSTEP_CLUSTER` was production's. It did not start, and its error advised putting production's folders away.

**Cause.** The new check for a later restore read any cluster file. Only the code that writes the file asked whose it was.

**Fix.** Both ask. A file that leads to no readable credential still counts, as it may be this cluster's.

**Test.** `test_a_trial_with_its_own_credentials_starts_beside_productions_file`.
