# A task overwrote the client's rows after `seek(tell())`

Subject: Code, files and packages

**Found by** a model ([1376](1376-left-open-in-set-ups-and-exits.md)).

**Cause.** In a file that an import opens with `"r+"`, any seek counted as a choice of place, and lifted the guard. But a worker's position is not the client's.

**Fix.** A seek to what `tell` has just given does not lift it, so the write raises. A seek to a number of the task's own still passes.

**Left.** A seek to a place that is computed from `tell`.

**Test.** `test_a_task_overwrites_rows_only_at_a_place_of_its_choice`.
