# A `partial` was not sent as a patch

Subject: Code, files and packages

**Found by** two models. `json.dumps = partial(json.dumps, sort_keys=True)` reached no task.

**Cause.** Only mocks and the program's own code [counted](1406-a-patched-method-was-dropped.md).

**Fix.** So does a `partial` or `partialmethod` of the program's function, or of the function whose place it has. On Python 3.14 a `partialmethod` also needed a pickle of ours, as its own does not load.

**Left.** One with arguments by position, which an import that makes it too would add twice, and one with no pickle.

A patch of the program's own code with no pickle still raises, where it was once dropped. Nothing but its shape tells a wrapper that only traces from one that changes the answer. Its error had advised `per_worker`, which takes no library's name. It now says to keep the file in a module.

**Tests.** The last three in `tests/runtime/state_patches.txt`.
