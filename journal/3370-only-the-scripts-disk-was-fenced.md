# Only the script's disk was fenced

Subject: Code, files and packages

**Found by** a model, from the manual. On another machine than the client's, [the fence](2420-a-fence-at-the-system-call.md) guarded only the disk that had the client's script. An import's command destroyed rows on any other shared disk, and `status` did not say so.

**Fix.** Imports and set-ups are fenced on every disk. To guard only network file systems was the other option, but containers share ordinary volumes.

**Cost.** An import whose native code or command changes a node's own file is now refused on every machine, as it was on the client's, until `per_worker` names its module. A file counts as the program's by its date, and clocks that differ were not tried. Jobs that 0.7.0 saved go on as they were.

**Machines with no fence.** A model's trial refused an import's own commands, `ctypes` and `rmtree` there. That refused 7 of 10 harmless imports and still missed SQLite and native libraries, so it was not built. No better rule has been found.

**Test.** `test_an_import_leaves_the_clients_rows_on_any_shared_disk`, which was expected to fail.
