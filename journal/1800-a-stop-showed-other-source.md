# A stop showed other source than the code that ran

Subject: Front ends and debugged scripts

**Found by** a model as a tester: after a `reload`, a stop showed the old line. Writing its test showed two more cases.
A module that was edited after its import, as during a pause, showed the new text for the old code. And after a reload, steps and breakpoints went by the old statements.

**Cause.** Three caches took a file's name for its text: the front ends' for each job, the tracer's of parsed statements, and `linecache`, which reads a file only when it is first asked.

**Fix.** The client already keeps each of its own modules as the import found it, to ship it. The tracer now shows that text. Its statements are kept for each `__spec__`, which a reload replaces, and the front ends keep a text only for one stop.

**Cost.** A stop asks again for each file that it shows.

**Not covered.** A function object from before a reload shares its globals with the new ones, so it is shown with the new text, as in pdb. Before, it was right if a stop had come ahead of the edit, which is the rarer case (`test_a_function_from_before_a_reload_shows_its_own_line`).

**Tests.** `tests/front/test_shown_source.py`. Its cases failed before the fix.
