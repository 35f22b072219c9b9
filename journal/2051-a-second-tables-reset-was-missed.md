# A second table's reset was missed

Subject: Module state

**Found by** a model that tested the client with ordinary programs. From Python 3.12, a script reset one table in a loop and then another. Tasks gave 123444 for 123456.

**Cause.** The second line had run once before it was watched, and so had switched itself off. To ask for the same events again wakes nothing.

**Fix.** The code's events are cleared first.

**Test.** `test_a_second_tables_reset_in_one_script_reaches_tasks`.
