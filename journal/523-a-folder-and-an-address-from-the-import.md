# A folder and an address that the import noted

Subject: Module state

**Found by** a model, by reasoning, and then shown by these tests. Each is an object that is the worker's own, beside a plain value that was made from it and is the client's.

| it showed as | fix |
|---|---|
| `TMP.name` and `DIR = Path(TMP.name)` were two folders | If a path from it travels, and the client's folder is on this machine, the `TemporaryDirectory` takes that name until the worker ends |
| `ctypes.addressof(BUFFER)` was an address in the client | A global number stays at home if it comes from `ctypes` and lies in the client's memory |

Making `DIR` the worker's would have hidden the files that the client wrote there. Giving every `TemporaryDirectory` the client's name would have made tasks share their scratch files.

**Tests.** `test_a_temporary_directory_and_its_path_are_one_folder` and "address from the import", in `tests/runtime/test_task_state_modules.py`.
