# A fix left the job's options, settings and scripts as they were

Subject: Saved jobs and their store

A model tester found four more ways in which `retry --code` said that it had taken a fix, and ran something else.

| what happened | cause | now |
|---|---|---|
| A fix took `retry_exceptions` out of the job's decorator, and the retry charged four times | A retry has the old call's options | Refused. To take the new ones, the store would have to accept another call for a retry |
| A module's `decimal` precision or `os.environ.setdefault` stayed old | Settings of the process travel apart from the modules' values | Refused, also for a library's `set...` function. A plain assignment to a variable at a module's top is taken, as the worker's import repeats it |
| The job ran `python rates.py`, or read `conf/rates.tbl`, from the client's folder | Only files beside a module were compared, and no `.py` | Each file below the folder that the code names is compared, and a difference is refused |
| A plain retry came during the probes, and the command gave that job's id as its own | The answer was the same for both | An error that names the other job |

The last still has a window of one round of the voters, between the look-up and the save: the store does not say whose save it took.

The tests are in `tests/debugger/test_mended_programs.py`.
