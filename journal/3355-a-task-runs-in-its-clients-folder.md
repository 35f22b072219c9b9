# A task runs in its client's folder

Subject: Code, files and packages

**Found by** a model that built a service as a new user would. With `sqlite:///./app.db`, a booking succeeded and its row went to a new database in the node's folder. A cached `get_settings()` missed `.env`, and approved a booking over the limit. The manual said that a task runs in its node's folder, but nothing said that it had mattered.

**Fix.** The client sends the folder in which hopstep was imported, with its device, its inode and the machine's boot id. A worker that has that very folder enters it. The machine's id and name stand in for the boot id, so that a saved job outlasts a reboot. This also carries an `os.chdir` that came before `import hopstep`.

| option | verdict |
|---|---|
| Enter any folder of that path | Containers of one image all have `/app`, and rows would go to each one's own |
| Go by the inode alone, for network disks | Clones of a machine have the same inodes |
| Raise for any relative path elsewhere | It refuses scratch files, and an import's reads, whose values travel |
| **Elsewhere, raise in three cases** | Built |

The cases are a SQLite database, a write to a file that the client has written, and a missing file that the client's set-up has read. The last is judged before the task, since a loader of settings tests for its file and never opens it. SQLAlchemy makes its path absolute first, so there a path counts if it is directly in the node's folder, the client has its twin, or the code has its URL. `per_worker("module")` lifts the first two.

**Cost.** Every client now has a state, of a few hundred bytes. A program that kept a database of its own on each node by a relative path must now give the absolute one.

**A new bug, still open.** A model tester removed the folder in which a detached actor's maker had run, and `os.getcwd` then raised in the actor. To keep such actors in the node's folder would send their rows there again, which is worse. `test_a_detached_actor_outlasts_its_makers_folder` is expected to fail.

**Left, on other machines.** A getter of `.env` that the client has never called gives its defaults. A file that an import opens by a relative path and leaves open is the node's.

**Tests.** `tests/runtime/test_task_state_folder.py`.
