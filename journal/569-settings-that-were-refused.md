# Settings were refused for a variable that they did not use

Subject: Module state

**Found by** a model, testing from outside. Both programs worked on 0.4.0.

- With `STAGE` in `env_vars`, `TABLE = "orders_" + SETTINGS["stage"]` raised in a task, as the `load()` that made `SETTINGS` also read `AUTHOR`. So did `getenv("URL", getenv("OLD_URL"))`.
- A connection to `CONFIG.path` raised if `CONFIG = Config(path=..., rate=getenv("RATE"))`, and `RATE` differed on the node.

**Cause.** [The text is followed](524-other-variables-beside-env-vars.md) by whole statements, which tells only what a value may be made from.

**Fix.**

- A global is refused only if the other variable is certain to be in it: by way of operators, f-strings and conversions, with no choice and no call of the program's. Otherwise it is the worker's, as on 0.4.0.
- The keywords of a `Namespace`, or of the same module's dataclass or named tuple, stand alone. A class with a property or a `__post_init__` may mix them, so its keywords do not.
- `ALL = load()` stands for what `load` returns, if it has no parameters and is one `return`.

| option | verdict |
|---|---|
| Never refuse a global | `f"{DB}/{SCHEMA}"` would silently have the node's schema |
| Split the keywords of any call | A constructor can make a URL from all of them, and a task would then use another database in silence |

**What is left.** The variables of any other loader count together. Beside `env_vars` its values are the worker's, and a connection that is made from one raises.

**Tests.** `test_beside_env_vars_other_variables_are_still_the_clients` and `test_only_the_variable_that_a_connection_is_made_from_refuses_it`.
