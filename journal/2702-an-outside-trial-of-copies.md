# An outside trial of copies

Subject: Checks from outside, and users' trials

Model-made, by a model that wrote none of [the confinement](../docs/copies.md), on 755640c4 as root. Each case ran once, on a real cluster.

| what the copy did | cases | result |
|---|---|---|
| Wrote files: by pandas, pyarrow, polars, `numpy.memmap`, `shelve`, a rotating log, archives and temporary files; from a forked pool, threads, a late timer and exit handlers; through a hard link, `/proc/self/fd`, `/dev/fd` and a renamed folder; `rmtree`, `fchmod` and `O_TRUNC` on a descriptor for reading | 17 | No file's bytes, mode or change time moved. Each copy returned what an unconfined run does |
| Changed SQLite: a switch to WAL, `VACUUM INTO`, `ATTACH`, `backup` and SQLAlchemy | 2 | The same |
| Spoke to a server: `requests`, `httpx`, asyncio, uvloop, psycopg2, redis-py, UDP and syslog; from a thread and from a forked process | 10 | Each gave an `effect` stop, and the server received nothing, then or after the session's end |

Not tried: DuckDB, which was not installed; faults; another user or kernel.
