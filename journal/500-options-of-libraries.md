# A library's options stayed at home

Subject: Module state

**Found by** models, in 0.4.0. After `pandas.set_option(...)`, `mp.dps = 40` or `library.api_key = key` in the script, a task ran with the defaults, in silence.

**Cause.** Nothing in a library's memory tells what the program has set from what the library sets itself ([355](355-patches-to-libraries.md)).

**Fix.** The program's text does. Two kinds travel, and a worker sets each as it imports that library:

- plain values that the script, or a module's function, assigns below an imported name;
- the options of pandas, scikit-learn, numpy's printing, `csv`, `calendar`, `socket` and `int`'s digits, if the text names their setter.

| option | verdict |
|---|---|
| Import each such library as the worker starts | Every task would pay for pandas, and a node may lack it |
| Read the known options at every launch | pandas' take 72 µs (a busy host). Now only programs that set one pay that |
| Count a module's top level too | `library.key = os.environ["KEY"]` and `cmd = shutil.which(...)` are right on each node today, and the key would leave the client |
| Set them before each task | That would undo a set-up that a task makes once |
| Follow assignments into any object | Flask's `g.user = ...` would cost a process for each request. An object with its own `__setattr__` is left out |

**Cost.** 1.4 µs a launch, with the locale. A key that the script assigns in a library now leaves the client.

**What is left.** What other functions of a library set, such as `mimetypes.add_type`, and functions that are put in a library's classes. The first has no general fix: a worker would have to repeat the call, with whatever else that does.

**Tests.** `tests/runtime/test_task_state_libraries.py`. Four of its programs fail on 0.4.0, and the other three guard what that did.
