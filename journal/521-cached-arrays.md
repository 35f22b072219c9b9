# A cached array was computed afresh

**Found by** a model, in 0.4.0 ([365](365-cached-functions-with-parameters.md)). An array that the client had cached under an earlier rate, or had changed since, was made again in the task.

**Fix.** numpy's numbers, and arrays, series and frames of up to 8,192 cells, count as data, so they travel and are watched.

**It caused a bug,** which a model found in testing it. With 200 cached frames, each task took 26 ms for 0.24, as each launch digests them. They now count only in a cache of up to 8 entries.

**What is left,** each with an expected failure in `tests/known_issues/test_known_state.py`:

| limit | what lifting it did |
|---|---|
| Larger entries | Cached files then refused every launch ([368](368-what-the-fixes-to-module-state-broke.md)). Any bound only moves the limit |
| Over 256 entries | Each launch compares all entries, and each worker makes a call for each |
| A changed new entry, past 8 | A cached helper then cost a process for each launch (368). Nothing says what a new entry was before the client changed it |

**Test.** "cached numpy.array" and the next, in `tests/runtime/test_task_state_modules.py`.
