# `__init_subclass__` entered a script's class twice

Subject: Pickles, errors and a script's values

**Found by** a model, as what [388](388-hooks-that-ran-again.md) left. A task found `["Fuel", "Fuel"]` in a list of rules. With `class Fuel(Rule, kind="cost")` it also found Fuel under the keyword's default.

**Cause.** A worker runs the hooks as it makes its copy of the class, and the registry had come from the client with the class in it.

**Fix.** For a class that the client has sent, the worker first notes the numbers, lists, sets, dicts and plain objects that the program's hooks name, and puts them back afterwards.
A class that a task defines is in no registry of the client's, so its hooks count wherever it is loaded.

388 rejected undoing for two reasons. Weak containers and library calls need the hook, so those are left as it made them. So is an entry that the client's cannot stand for, such as a lock or the copy's `id`.
Another thread's change to the same registry during the hook would be undone too. That is accepted, as hooks are short. If a module was imported meanwhile, nothing is undone.

**A wrong first draft** put back every container that a base holds. An ORM keeps its tables there, and those are the worker's own. Reading showed that. Now only what the program's code names counts.

**What is left.** A hook's other effects: on a file, on a library's object, on a container of over 10,000 items.

**Test.** `test_a_hook_acts_once_for_a_scripts_class`.
