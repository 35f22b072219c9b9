# Three differences at the prompt (open)

Subject: Front ends and debugged scripts

Models found these as [leads](1512-six-more-testers.md). Each now has an expected failure in `tests/known_issues/test_known_front.py`. No fix was built.

**Typed commands become the script's input.** After Ctrl-C, the prompt and a script that waits in `input()` read one terminal, and the kernel serves the earlier reader first.

- Giving the script a terminal of its own needs a relay. That would take the commands that are typed ahead during a step, which is a far commoner habit, and cannot give them back.
- `PyOS_InputHook` could wait until the prompt is gone, but it runs where a signal cannot raise, so an alarm round `input()` would stop working.
- A wrapper of `input` misses `sys.stdin`, `getpass` and `readline`. It is the fix left to try.

**`threading.get_ident()` in a live frame is the debugger's thread.** The task's own thread is waiting in native code, so another evaluates. It [borrows the context and the thread-locals](1502-an-expression-on-another-thread.md), but the ident comes from the C library.

**A script's own `queue.py` is passed over.** The debugger imports hopstep before the script begins, and that imports the standard `queue`. It holds for every standard module that hopstep imports.

`next` over a call that raises `RecursionError` was a fourth lead. It stepped rightly in one try on Python 3.11.
