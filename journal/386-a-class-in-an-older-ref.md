# A class that only an older ref held was stale

Subject: Pickles, errors and a script's values

**Found by** a model, as a variant of [371](371-get-rewrote-the-scripts-class.md). After `ref = put(Order())` and `RATE = 2`, a task that only calls `order.price()` used the old rate. Neither its function nor its arguments name the class, so the only copy that reaches it is the old one inside the value. The same went for `put(function)`.

**Fix.** A client's `put` watches each of the script's classes in its value, and each global that a function there reads, for as long as its ref lives.
A launch that is given the ref adds those that have changed since to its arguments, as a pickle of their own. A task hands those bytes on to each child that it gives a ref.

| option | verdict |
|---|---|
| Always add a ref's classes | `put` is how a program avoids copying a large table, and a method may read one. |
| Add every changed class to every launch with a ref | One class with a counter would slow all of them. |
| Make them part of the module state | Each change would cost new workers. |
| Leave the watches to the collector | A watch holds the script's globals, which hold the ref, and the collector cannot see into a ref. The script's files would stay open at exit. So the watches are dropped then. |
| Watch each stored function | That keeps its closure alive. A function that only reads the global stands in for it. |

**A mistake in the first draft.** A changed class that could no longer be pickled failed the launch, though its task might never read the ref. Now the reason travels in the class's place, and only loading that class raises it.

**It caused four bugs,** which a model found in testing the change. At first a task's result counted as holding all that its task was given, and one table kept every watch until exit.
So a class that a task had fitted was reset by the client's; a task that was given only a number failed to load a class, or carried its 20 MB table; and a dropped global was never freed.
The client cannot know what a result holds, or what its task meant to change. Results are now left alone.

**What is left.** A task's result has the class as that task had it. A class that a function defines is not watched, as that would keep the function's variables alive. The globals that its methods read are.

**Cost** (not measured). A launch that is given such a ref checks the class, and all that its methods read. Once that has changed, each launch pickles it, until the value is stored again.

**Tests.** `tests/runtime/test_script_definitions.py`, those about older refs and stored functions.

A `put` of a static method was not watched either, as its class was taken to be. Every function in a `put` now is. A ref that a module's state holds still is not.
