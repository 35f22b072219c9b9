# A fork took what it lacks for ended

Subject: Looking at values

**Found** by a model that tested da515c39. A running thread was shown as stopped, a subprocess that had ended as running, and a written file as empty.

**Cause.** `threading` marks the others as ended after a fork. `poll` swallows a wait that is refused. A descriptor that the copy may not use stood for /dev/null.

**Fix.** The copy puts back what `threading` knew. `poll` looks in /proc, and raises for a child that only the task can collect. A barred descriptor is an `O_PATH` of its own file.

**Test.** `test_true_values.py`.
