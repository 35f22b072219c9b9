# The story in the demo, and in a guide that runs

Subject: Operating and security

**Problem.** Labels, copies, `rerun` and `retry` each had a page, and no program used them together. The demo's second story began from a job's id, which no customer has.

**Decision.** The demo's desk has one planted bug, which both misprices a quote and fails some bookings. Each step checks what it shows, against a price list that the desk's code does not share.
The guide tells the same story with SQLite, and a test types each of its commands and looks for each line that it shows.

| choice | why |
|---|---|
| The demo copies the desk's module to a folder | `rerun` and `retry --code` replace only modules that travel. One inside the installed package is a library |
| It has no database | With `--cluster` its tasks may run on machines that share no disk. The guide's cluster is on one machine |
| It ignores `$HOPSTEP_CLUSTER` | That may name production, and the story leaves failed jobs in the store. To say which cluster it used was not enough |
| Its jobs have a label and keys for the run | A second run on one cluster would find the first one's bookings already made |

## What writing it showed

The story itself ran at the first try, in 27 s with its pauses for reading (a development build, three busy cores). Doing the same from each front end found these, which are mended:

- `retry` could not be typed at the prompt or in an editor.
- An editor's `:rerun`, `:keep` and `:open` took paths from the adapter's folder, and not from the configuration's `cwd`.
- A `rerun` was listed as the order's newest finished job, with the trial's price. Copies are now left out of that list.
- The natural next question at the stop, a `SELECT` on the rates, [failed](2901-a-select-at-a-stop.md).

**Left.** Python lists saved jobs only through the command's JSON, as it does failures and logs.
