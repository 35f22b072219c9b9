# A retry still runs beside a shared task's thread

Subject: Saved jobs and their store

**Found by** a model tester. A task with `shares_process=True` left a thread, and its job's retry did not wait for that. This is still open.

**Cause.** A node knows of such a thread only because its worker says that it is leaving, which a shared worker does not.

**What failed.** A shared worker was made to leave as well, if a saved job's task had left a thread. The retry then ran alone, but the old thread never finished its work: it ended with the process. By reading, it is a daemon, since it was started from a thread that Python did not make. Cutting a charge short is no better than repeating it, so this was undone.

**Left to try.** Make the threads that run shared tasks count as no daemons, and then leave. Or have the worker stay, and report when a job's last thread has ended.
