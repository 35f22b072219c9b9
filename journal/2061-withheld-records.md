# Records are not withheld, and a factory gets new context variables

Subject: Code, files and packages

**Found by** a model ([1971](1971-other-handlers-got-no-records.md), [1974](1974-a-factory-with-no-pickle-was-dropped.md)). A task prints a secret that the client's own handler or record factory would hide.

**What failed.** A rule that fails closed was built. A task printed only "withheld" if the program's class overrode `format`, `emit`, `handle` or `filter`, or if its factory could not run. These model-written programs ran once each.

| program | before | with the rule |
|---|---|---|
| Redacts in `format`, or in `emit` | Leaks | Hidden |
| rich, colorlog, a plain subclass | Printed | Printed |
| A handler whose `emit` calls `tqdm.write` | Printed | **Lost** |
| A handler that adds colour in `format` | Printed | **Lost** |
| A factory that adds a request's id | Printed | **Lost** |

Nothing tells the last three from those that redact, so the rule was taken out. To run a handler's code in the client failed in [1977](1977-relayed-records-are-undone.md).

**Fix, for a part.** A factory that holds a context variable or a `threading.local` was skipped. It now runs with new ones, as one in an imported module does.

**Cost.** Its fields have those variables' defaults, and not the launch's values. Before, they were missing.

**Left.** A factory that raises in the worker, as on a variable with no default, or that has no pickle. All handlers of the program's own class, and `test_a_record_passes_a_filter_that_a_task_adds_to_a_subclass`.

**Test.** `test_a_factory_with_a_context_variable_hides_a_secret`.
