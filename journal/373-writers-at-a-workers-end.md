# A worker's end left zip and Parquet files unreadable

Subject: Workers and their processes

**Found by** a model, trying real libraries on 0.4.0. A task kept a `ZipFile` or a `ParquetWriter` in a global. A script that does so leaves a sound file. After the worker's normal end it had no directory, or no footer.

**Cause.** A worker ends by `_exit`, to spare the pages that it shares with its fork server. Before that it closed `io` objects alone, *under* their writers, and ran no other `__del__`.

**Fix.** It calls the `__del__` of every object that its tasks made, each before those that it holds, and files last. That order also replaces the table that put text before compressors before buffers.
Then it empties the program's namespaces and collects, for native objects that close only as they are freed.

| option | verdict |
|---|---|
| Let the interpreter finalise | It writes to every frozen object, so each ending worker would copy its server's heap. And it frees nothing that hopstep's Rust side still holds. |
| Only empty the namespaces and collect | Whatever hopstep still holds would stay open, and a `__del__` would find its globals gone. |
| `exit` for `_exit`, so that HDF5's own handler runs | It runs every C++ destructor beside threads that are still working. |

**Threads.** A daemon thread may still run. What its frames hold is not finalised, except files, and while one lives the namespaces stay: it might otherwise write an emptied table over a good one.

**Test.** `test_a_worker_finishes_what_writers_have_open`.
