# Which files travel, and where a worker finds them

Subject: Code, files and packages

**Problem.** 0.3.0 shipped every module beside the script, within 2 MiB. A `prod_keys.py` that nothing imported was found in the voters' store,
and `excludes` was ignored. Meanwhile too little worked with what was shipped. On a node without the client's folder, `pkgutil` listed no
plug-ins, so a sum of fees came out as 0 with no error, and a `spawn` pool could not import the task's module. Tests on one host hid all
this, so the new ones move the client's folder away after `init`.

**The rule** is now one that a user can predict: what is imported or named in an import, with its package. The budgets for neighbours are gone.
Hitting one had dropped modules silently, which with `pkgutil` is a wrong answer; there is one limit, and passing it is an error.

**Data files of a package.**

| option | verdict |
|---|---|
| Ship all | A `credentials.json` in a package reaches the store. |
| Ship none | `files(pkg).iterdir()` is silently short. |
| Ship every name, and the contents of those that resource-reading code has in a string | Chosen. Reading any other raises an error that names `py_modules`. |

**Real files or a virtual tree.** A pool's new interpreter, `glob` beside `__file__` and `working_dir` all need real files, so a virtual tree would
have been a second mechanism. The first worker that needs them writes the bundle under the node's data folder, at the client's paths. Workers hold a
shared lock on it, and the next writer removes the unlocked ones. A plain script writes nothing.

**A wrong turn, caught on paper.** Always pointing `__file__` into that copy is simpler. But on one host, or a shared file system, programs
read and write beside `__file__`, and their output would have vanished with the copy. So it moves only if the module was asked for, or is in a
package that the node lacks. Code objects always keep the client's path, for breakpoints.

**Reading at the end of the import.** 0.3.0 read files at the next `@remote` or launch, and missed a reload. A loader's wrapper would miss pytest's
loader, and the commonest case of all: the module that is importing hopstep. importlib clears `spec._initializing` as any import ends, so a descriptor with only
`__set__` sees them all, and reads of the flag stay native. The tests of module state fail if a Python release drops that flag.

**Cells** travel in the function's pickle, not in the bundle, where each new cell would have meant new workers.
