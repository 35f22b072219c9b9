# Production read its own bytecode to print a ref

Subject: Adoption and second copies

**Found by** a model tester, with no debugger in use. `f"{ref}"` inside a `with` block raised `TypeError` in any task, and `print("file %s" % ref)` raised `ValueError`. 0.6.0 was right, and so was the build with no debugger.

**Cause.** A paused task can be adopted only if it has not computed with a ref's id, so `_printing` reads the caller's bytecode to see whether the text goes only to its output. `repr` asked that of every task, in case one was attached to later. The reader took any constant at the start of a call for the names of its keywords: the `None` of a block's exit, or a text's first piece.

**Fix.** Only marked work asks, as was already so for `hex`. The reader takes only a tuple for keywords, and any error in it counts as "computed".

**Cost.** A production task that has printed a ref, and is then attached to and loses its parent, is not adopted. Its duplicate waits for the resume, as for any task that has kept a ref's text.

**Elsewhere.** The other modules of `_debugged` were read for the same mistake. Each is behind a flag of the debugger's, but for `_held_awaits`, which notes each open `await` in a dict so that a later attach can find it. That makes no guess.

**Test.** `tests/debugger/test_refs_as_text.py`.
