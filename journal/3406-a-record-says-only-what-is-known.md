# A record showed an attempt that did not answer

Subject: Records and copies

Model testers found records that showed what had not happened, with no word.

## Which attempt

The client got a backup's error, and every listing had the other attempt's success. A key's second job had the first one's record. `back` landed in a failed attempt whose retry's node had restarted. All three came from one sort, which put successes first.

- A node hides the tape of an attempt that its owner abandons after it has ended. That `Abort` was sent already, so no new message is needed. A message for each verdict that an owner ignores was the other choice, but the owner no longer knows then whether the task was recorded.
- Of the rest, the highest number wins. One that was to be tried again does not count if a machine has been lost since.
- A top-level task that began after another of its id had ended, and has no higher number, is a new job. All that came before is left out, and a large result is replaced.
- A kept file serves its own stops, and the ids that the cluster lacks. It had served every id that it had.

## What is missing

`jobs --finished` said "No recorded job" beside a silent node, and listed a failed job by its child's result. It now warns of lost and silent machines and of jobs that did not fit, in the terminal, JSON, Python and the web view. Listing another user's records is audited. An actor's calls no longer count as missing tasks.

## The run

| how it showed | fix |
|---|---|
| `differs` was `None` in a run that read a row which had changed since `open` | The run that the engineer sees reports its first difference at once, ahead of its next stop |
| A pause used up `future.result(timeout=2)` | The run's waits leave pauses out. Its readings of the time stay the tape's |
| `back price` went to the old value's task after `price = get(...)` | A parameter that has been assigned counts only if no `get` gave its value. Dropping it altogether lost `back base` after `base += fee` |
| `back` landed on a call that a decorator had rejected | A decorated function's return counts unless it is plain data other than the result. Otherwise the wrapper's does |
| A record ended at `get_actor` | Look-ups are taped, as a new kind of entry, which earlier releases cannot read |
| `run_ended` compared only the first of two results, and gave a retried attempt's error as the original's | It shows all results, and says when an attempt was tried again |
| The prompt split a quoted label at its space | It splits as a shell does |

The tests are in `tests/debugger/test_true_records.py`.
