# Beside `env_vars`, other variables were the node's

Subject: Module state

**Found by** a model. With `MODE` in `env_vars`, a module's `RATE = os.getenv("RATE")` had the node's value, though it has the client's in any other task.

**Cause.** Once an import reads one of the `env_vars`, the worker keeps all that its imports made, as it cannot tell what that has changed.

**Fix.** The state has a check of 16 bits for each inherited variable that the program's text names. If one that an import read differs, the worker follows the text from each plain global, entry and attribute that differs.

| it is made from | it is |
|---|---|
| such a variable, and none of the `env_vars` | the client's |
| both | an error, if it is a global; else the worker's |
| anything else | the worker's, as before |

| option | verdict |
|---|---|
| Give the worker's imports the client's variables | Exact, but inherited secrets would leave the client |
| Keep only what the text shows to come from `env_vars` | Where the text misses a way, production would get the development database |
| Raise for any such variable | A log level in the user's shell would refuse the program |

**What is left.** Lists and other objects that are made from such a variable, and one that only the node has.

**Test.** `test_beside_env_vars_other_variables_are_still_the_clients`.
