# A copy read a torn database, and files that never were

Subject: Records and copies

Model testers found these. Each gave a wrong answer with no error. The rule is now that a file is one checked version, or an error.

| how it showed | cause | fix |
|---|---|---|
| Seven copies in ten saw half of a transaction | With no `-shm` file, a database was taken to have no log, and a reader's lock was trusted. That stops no checkpoint | The header says whether it has a log. The index is opened only under the lock. With none, the copy is compared with the file |
| Opening a record failed a writer's commits | A busy database with no log was locked for up to 0.25 s | That lock is an effect. A copy tries for 2 s without it, and then stops |
| A ledger read back as 2,000,000 NULs | A large file that is only appended to is copied late, and that went by its name | Its inode and a digest of its end are noted. It is found under any name in its folder, or the read fails |
| A reader missed the copy's own append | Its descriptor stayed on the real file | As a file enters the layer, the caller's descriptors of it are replaced, at the same positions |
| A deploy removed a paused copy's `working_dir`, and four children unpacked it at once | The locks that hold and order the node's copy only seemed to be taken | A worker unpacks and locks its bundle before it is confined |

A hard link to the real file would also have kept a ledger's start, but it changes that file's count of links, and fails across disks.

**Cost:** a database that has no log and is never still needs an `allow`, so its record needs a `rerun`. Every confined worker writes its bundle to disk. Another process's descriptors are not replaced.

Two false notes had the same folder as their cause. `holds_lock` named the lock on the node's copy, and an expression could not read a package's data, as its sandbox could not unpack it. A debugged task now unpacks a bundle that has data files.

The tests are in `tests/debugger/test_copy_reads.py`.
