# The locale stayed at home

Subject: Module state

**Found by** a model, reading the list of settings. After `locale.setlocale(LC_ALL, "de_DE.UTF-8")`, `locale.atof("1.500")` gave 1500 in the client and 1.5 in a task.

**Fix.** The categories for sorting, money, numbers and time travel. Each module is imported in the locale that the client's import had, or a `strptime("March", "%B")` at its top level would fail.

| option, if the node lacks the locale | verdict |
|---|---|
| Fail every task | `setlocale(LC_ALL, "")` on a laptop would refuse a program whose tasks format nothing |
| Go on in the node's | A wrong amount, in silence |
| **`localeconv`, `strcoll` and `strxfrm` raise** | Chosen. That covers all of the `locale` module's own functions for numbers and money |

**What is left.** On such a node, `strftime` and the `n` format are native, and use the node's locale.

**Tests.** `test_a_task_has_its_clients_locale` and the next, in `tests/runtime/test_task_state_libraries.py`. Both fail on 0.4.0.
