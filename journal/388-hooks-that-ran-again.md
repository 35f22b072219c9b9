# `__init_subclass__` and metaclasses failed on an empty class

Subject: Pickles, errors and a script's values

**Found by** a model, as what [371](371-get-rewrote-the-scripts-class.md) left. `class Fuel(Rule, name="fuel")` in a script failed in every task, as the hook got no `name`. A hook that checks for a method refused the class.

**Cause.** A worker makes its copy empty and fills it afterwards, since methods can refer to their class. Making it runs the hooks. Python does not keep a class's keywords.

**Fix.** The class is made with its numbers and strings. If that raises, it is made without the program's `__init_subclass__`, and then without its metaclass's code too. What those did to the class is in its attributes, and what they did to a registry is in the state.

| option | verdict |
|---|---|
| Never run the program's hooks | The first fix. A model that tested it found programs that 0.4.0 ran: hooks that register the class with an ABC, with sqlite3 or in a weak dictionary, and a metaclass whose `__setattr__` needs what its `__init__` did. |
| Record keywords by wrapping `__build_class__` | That touches every class in the client, and a hook that counts or appends would still act twice. |
| Run the hook, and undo what it did to the state | It would undo other threads' work too, and the weak dictionary needs it. |

**What is left.** A hook that does not raise acts a second time in each worker, with its keywords' defaults, as in 0.4.0.

**Tests.** `test_a_hook_that_needs_the_whole_class_is_left_out` and `test_a_hook_that_can_run_again_does`.
