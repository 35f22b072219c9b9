# A worker's import emptied the client's file

Subject: Code, files and packages

**Found by** a model, testing from outside; 0.4.0 has it too. A module had `OUT = open("rows.csv", "w")` at its top level. The client wrote rows, and lost them as a worker on its machine imported that module.

**Cause.** A worker repeats the import, with its effects.

**Fix.** The state lists the files that the client has open to write, by path and inode, if a module's text has the mode `"w"`. If a worker's import opens one so, it writes to a scratch file, as the client's import has written the same. Once the import ends, the descriptor appends to the real file.

| option | verdict |
|---|---|
| Append from the start | A header would be there once for each worker |
| Open it without emptying it | The worker's first line would overwrite the client's |
| A `memfd` for the import | Built first. Some builds of Python lack `memfd_create` |
| Make the client's descriptor append too | That changes the client's own object, and breaks a writer that seeks |

**What is left.** The client writes at its own offset, so its later rows overwrite those that tasks have appended. A file that an import writes and closes, or that native code opens, is written again.

**Test.** `test_a_workers_import_does_not_empty_the_clients_file`.
