# Records that missed their log file

Subject: Code, files and packages

**Found by** models that ran programs with plain calls and with tasks. In each, the worker's logging differed from the client's, on the client's own machine.

| program | how it showed | cause | fix |
|---|---|---|---|
| `basicConfig(filemode="w")` above `import hopstep` | Tasks' records were printed | Files that were open by then were shared only if one of the program's modules came first too | A handler's file always is |
| A field from `setLogRecordFactory` | The same | The factory stayed at home, so the format raised | It travels, and yields to one that an import sets, which would otherwise call itself through it |
| `delay=True` | The same, until the client had logged | A handler with no open file did not travel | It does, if it will append |
| A module's `dictConfig`, then the script's `force=True` | They went to the module's file | The import ran after the client's settings were applied | After an import, a file handler that the client's logger lacks is taken off, and those that it displaced are put back |
| A file that an import names by the time | They were in two files | The same | The same |

The last two are not applied if the import has read one of the `env_vars`, which may be meant to give workers their own files.

**Left.** Records from other machines are printed, and so are those for a handler with `delay=True` and `"w"` that has yet to open its file.

**Tests.** `tests/runtime/test_task_state_logs.py`.
