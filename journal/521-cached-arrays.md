# A cached array was computed afresh

Subject: Module state

**Found by** a model, in 0.4.0 ([365](365-cached-functions-with-parameters.md)). An array that the client had cached under an earlier rate, or had changed since, was made again in the task.

**Tried, and undone.** Arrays, series and frames of up to 8,192 cells counted as data, and so travelled and were watched. A model's tests of that found four ordinary programs worse:

- with 200 cached frames a task took 26 ms for 0.24, as each launch digested them;
- in a cache of 4 arrays, each miss in the client cost a new process;
- series of long texts took the state past its limit;
- a cached view arrived as a copy, so writes through it missed its array.

A bound of 8 entries mended only the first. numpy's numbers, which cannot change, still travel.

**What is left,** each with an expected failure in `tests/known_issues/test_known_state.py`:

| limit | what lifting it did |
|---|---|
| Libraries' objects | As above |
| Larger entries | Cached files then refused every launch ([368](368-what-the-fixes-to-module-state-broke.md)). Any bound only moves the limit |
| Over 256 entries | Each launch compares all entries, and each worker makes a call for each |
| A changed new entry, past 8 | A cached helper then cost a process for each launch (368). Nothing says what a new entry was before the client changed it |

**Test.** "cached number of numpy's", in `tests/runtime/test_task_state_modules.py`.
