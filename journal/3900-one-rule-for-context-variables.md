# One rule for context variables

Subject: Workers and their processes

**Problem.** [Two](3500-an-import-kept-a-tasks-context.md) [fixes](3261-methods-lost-the-context.md) in a row made new bugs, which a model tester found. A set-up's flag stayed in the worker and its variable did not. An import kept a task's language. An async actor forgot an import's rounding. An actor's threads shared one transaction. Each fix had asked only *when* a variable was set.

**Rule.** What code that runs once has set stays, unless its task has undone that. The rest ends with the task. Such code is an import, a module that is run by hand, or a set-up.

| option | verdict |
|---|---|
| Keep everything, as plain calls do | It needs no code and mends three of the four. But the manual promises that a task's variables end with it, and one customer's would reach the next |
| End a worker whose task has run a set-up and left a variable | Each task of such a program would need a process |
| Run imports in the worker's own context | `with app.app_context(): import models` would fail |
| Wrap each set-up, as the fence does | Every program with a getter would have its code replaced, and the client lists only those that it has run |
| **Look at the stack when a variable is set** | Built, and the only one tried |

**How.** A worker wraps `ContextVar.set` and `reset`, and `decimal`'s `getcontext` and `setcontext`, in their method tables. Each looks for a frame of the program's that is in a module's body, a cached function, or a branch that stores what was tested (`state/rule/stacks.rs`). Memos, counts and flags on a task's own objects do not count. A wrong "yes" gives what plain calls give, so doubt goes that way.
The values before and after are judged as the task ends. One that was made from the task's own value stays only if it is still there, and a dict or a `decimal` context is judged item by item. A task that begins meanwhile in the same process is lent the outcome so far. Actors' calls are judged as tasks are.

**Other threads** get only settings: values that can be pickled, and are no list or set. A connection or a buffer is in a context variable so that each thread has its own.

**Cost.** A task makes one more copy of its context, and no longer counts `sys.modules` twice. Each `set` walks the stack, with one look-up for each frame. Neither was timed.

**My mistakes.** `decimal`'s variable has another name on Python 3.11 than later. And `self` reaches a store through a local's step, so flags on objects were missed at first.

**Left.** A library's own lazy set-up is not seen, nor is one whose flag is stored by a function that it calls. What is set inside an asyncio task of the task's own is lost, as in a script.

**Tests.** `tests/runtime/test_task_contexts.py`.

**A regression,** found by a model tester. A `nonlocal` flag counted, so a task's own once-only log-in left its user to later tasks. A closure's variable is no flag now, so a set-up that has only that is not seen either.
