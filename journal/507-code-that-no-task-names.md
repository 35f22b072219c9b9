# Code that no task names read the import's globals

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. A logging filter, a pandas accessor and a SQLite function read a global's default. So did `import_module(name).charge()`, with the name an argument.

**Cause.** Only globals that code in reach mentions travel. A library held the first three, and nothing named the module of the last.

**Fix.** These are now in reach too:

- the program's own filters, formatters and record factory in `logging`;
- the code that a reached module's import hands to a library, in a call that is a statement, or by a decorator that registers;
- every module, if code in reach imports by a computed name; and all changed globals that are constants, if that code also looks names up.

None of these makes a worker import a module early.

| option | verdict |
|---|---|
| Put an error in the module's dict for each changed global that stayed at home | An exit handler, a writer's thread or a filter that only counts would raise in programs that work |
| Send all changed globals that any function reads | A password that only the client uses would leave, and each row that it logs would cost a process |
| Count handlers, threads and exit handlers as handed over | They gather the client's own work, which changes at each launch ([361](361-a-worker-finished-the-clients-work.md)) |
| All changed globals, for any computed import | Built first. A dispatcher beside a client's list of rows took 20 processes for 20 launches |
| Refuse a module that a task imports by a computed name, if the client has changed it | It refuses dispatch by name, which is ordinary |

**Cost.** A program that computes both a module's name and a global's sends more, and needs a new process after a change to any constant in its modules. Each reached module's text is parsed once.

**It caused two bugs,** which models found in reading and testing it. A filter's global cost a process for each change though no task logged, so filters count only if code in reach logs. And `parser.set_defaults(func=main)` brought all that `main` uses into reach. Code that is given to a module's object now counts only if that object is in reach.

Sending changed lists too cost a process for each launch, and could pass the state's limit, beside any lazy `__getattr__`.

**What is left.** A changed container that is found by two computed names. Code that comes in by `pickle.loads`, or that a library finds by a name from a file.

**Tests.** From "module that" to "filter of a logger", in `tests/runtime/test_task_state_reach.py`. The two tests of the error for a computed name used `__import__`, which now gives the right value and is tested for that. They use `pydoc.locate`.
