# A check of which code reaches a task, and of disks

Subject: Checks from outside, and users' trials

A model that wrote none of the code tested da515c39. Each find is silent, takes plain use, showed in three runs of three, and is in 0.5.0 too. The causes were read. Most libraries were small stand-ins.
[Two](1304-an-errors-assigned-fields.md) are [mended](1305-working-dir-obeyed-other-rules.md). **These are open.** Their tests are in `test_known_shipping.py` and `test_known_preloads.py`, but for the two marked.

| find | likely cause | fix to try |
|---|---|---|
| **Lost rows.** With `py_modules`, a database beside `__file__` is a new file in the node's cache | `__file__` is in the mirror, whose folders are writable | Raise for a write below the mirror but outside `working_dir` |
| **Lost rows.** The same on a node that lacks the client's folder. No test | The same | The same |
| Another client's imports change my task's answer | `Lessons::allows` compares sets of top-level names | Fork only from a server whose modules this version imports, in that order |
| After an upgrade on a running node, tasks run the old package and pass the check of versions | `serve` asks `is_outdated` after it forks, only `site-packages` is watched, and `compare_versions` reads the disk | |
| A preloaded library uses the node's module in place of the client's | The server imports with no bundle | Note each name that its imports looked for |
| What a module does before importing a library works only on the first run | Only a few texts bar preloading | |
| A preloaded object keeps the server's pid, so workers repeat ids. No test | `_keeps_pid` sees only bare globals | Watch `os.getpid` in the import |
| A computed numpy seed of 65 to 128 bits is thrown away | `is_unseeded` takes it for the system's | Note what `randbits` gives |
| `os.chdir` does not travel beside `working_dir` | Not traced | |
| A module that only a function imports is as it was at `init` | `Named::search` reads nothing twice | Look again when `sys.path` or the file changes |
| Such an import ignores Python's order of search | `_Finder.find_spec` ignores `path`, and comes first | |
| A package of another name passes the check of versions | It looks up the client's name | Compare with the node's provider of the module |
| Clients with equal `py_modules` share one writable copy | Only `working_dir` makes a bundle unique | |
| After a reload, another module's subclass has the new base only in tasks | Workers build it from the newest text | |

**What held.** 35 faults under load on ext4 images, with full disks, frozen file systems and bytes overwritten in a running store, lost none of 3,210 confirmed jobs. All 29 backups succeeded, and the 8 that were restored had everything.

**Leads,** each seen once. An error with an attribute that pickles but does not load is a bare `TaskError`. `working_dir` ships no empty folder. `sys.modules["pyarrow"] = None` before `import pandas` is ignored.
