# A `rerun` could not check a module whose import connects

Subject: Records and copies

A `rerun`'s probes are confined, so a module that connects at its top failed in them. The copy was then merged in the old way, with a notice: it lost a setting from before hopstep's import, and kept one that the fix contradicts. We met it by following the guide on a service with PostgreSQL.

| option | verdict |
|---|---|
| Let the probes connect | An effect that nobody has allowed |
| Make each probe a stop | The engineer allows one connection three times, in tasks that are not theirs |
| Fork the copy's worker once its import is allowed, and check there | It has threads and a ring, and the refusal would come after the effect |
| **The probes leave out each top-level statement that raises** | Chosen |

What those statements make is missing from both pictures, so it is judged like any value that an import cannot make again: it is the client's, unless the edit feeds it. This costs one more probe, only where an import fails.

The test is `test_a_rerun_checks_a_module_whose_import_connects`.
