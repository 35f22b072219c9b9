# Imports that came too late

Subject: Module state

**Found by** a model, testing the new state from outside. A worker filled a module before it imported another that had changed it in the client. So a registry refused "a second" entry, a set-up that runs once never ran,
and a pandas object got a change twice. The guard that undid such an import also undid other threads' work, and took 25 s for 100 plug-ins beside a table.

**Fix.** Before a module that has changed is filled, the worker imports those in reach that may have changed it: they import it, and run some of the program's code at their top level. If one fails, only tasks that import it fail.
Each finds the plain settings that it names [as they were then](354-a-connection-made-from-a-setting.md). The guard is left for later imports that run such code.

| option | verdict |
|---|---|
| Import all that is in reach | Each worker would load every task's libraries |
| Rewind for the time of the import | Another thread would see the defaults |
| Compare all modules around each import, in the client | Exact, but quadratic in the number of modules |

**Settings had the same fault.** The client's folder and variables came before the imports, so an import missed its file, or added to a variable twice. Each import now runs in the folder that the client's did, and variables are put back after it.
Putting the client's `decimal` context back after an import overwrote the task's own; what a task has set is now left.

**Cost.** A worker may import modules that only other tasks need.

**Tests.** From "registry that refuses a second entry" to "import before a change of folder", in `tests/runtime/test_task_state_modules.py`.

**It caused a bug,** which a model found in reading it again. A module that launches tasks as it is imported would be imported by those tasks' workers, without end. Such a module is left out: "module that launches as it is imported".
