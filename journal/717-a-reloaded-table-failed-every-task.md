# A table that the client loaded again failed every task

Subject: Module state

**Found by** a model, testing from outside. 0.4.0 does not have it. After `rates.TABLE = {...}` had replaced an import's table of lists or dicts, tasks raised errors such as `'int' object has no attribute 'startswith'`. 27 of 60 random shapes did on Python 3.11.

**Cause.** An import's lists and dicts are known only by address and class. The program freed them, and the snapshot's own lists came to lie there. Those were then pickled as the import's rows, and could be filled too late.

**Fix.** A list or a dict counts as an import's only if the walk of the state has reached it. That walk takes the same steps as the record of an import. No case in the tests of module state had an import's list that it missed. None of 80 random shapes fails now.

To keep the import's lists alive would hold each replaced table in memory for ever.

**Test.** Those of "the client loads again", in `tests/runtime/test_task_state_modules.py`. Which of them fail without the fix depends on the allocator, and so on Python's version.

**It caused one**, which a model found. The walk does not list what a library's object holds, so a dict that tasks reach only through a Flask app kept the import's contents, in silence. Those count too now. The test is "dict that is reached only through a library's object".
