# A review of the checks since 0.6.0

Subject: Tests and their reviews

This is model-made, by a model that wrote none of the changes from d0c4e142 to c67800ef. It only read them, and ran no test. The verdicts are of c67800ef.

## Existing checks

| check | verdict |
|---|---|
| `test_untidy_waits.py` | **Looser.** It warms workers before its detach again. [1951](1951-the-fault-runs-excuses.md) had taken that out, and the merge of c4ba149a put it back with no conflict |
| A saved job's deadline under its next owner ([2493](2493-a-tasks-budget-goes-with-it.md)) | **Looser** than its expected failure: the deadline may be 6 s late, against 2 s. It still catches a count that begins again, by 1 s, and has a second owner |
| A deadline beside a job in a shared process ([2490](2490-a-process-carries-only-values.md)) | **A case that passed is gone,** as the product now fails it. Only its twin for a cancel is an expected failure |
| A paused task that has kept a ref's text ([2475](2475-adoption-forges-nothing.md)) | **It asserts the bug:** two runs, where it asserted one. An expected failure wants one |
| Records from after a task's end | **Looser.** A record is counted in the client's output or the node's log, whichever has more, so one in both passes. Secrets are still sought in both |
| An exit handler's `BufferingHandler` | The task now makes it. That of an import is no longer read by an exit handler in any case |
| Kept refs, psycopg2's sessions, SQLite's seeds, another year's dependency, a mapped file | Their set-ups are now refused or impossible, and the changelog says so. Each asserts the refusal, or the old answer with the remedy |
| Three tests of a cancel with a stray child | As strict. The parent raises, as one that returns would wait |
| A wait through others; the Kestrel commands | They now wait for a worker's start, with the same limits. [2410](2410-one-process-and-two-cores-for-each-test-file.md) traces both |
| Tests of reading ahead, of the first relay of records, and of repeated text | Gone with their code |
| The other expected failures that were removed | Each has a passing test of the right value or of an explicit error, or a narrower expected failure |
| The relays, and the simulation's scenes | As strict. The oracle and its seeds are unchanged, and the actors have two more rules |

Two rows left the README, though their entries leave a part open: an edit in `py_modules` that the kernel does not report ([2446](2446-edited-data-was-old-in-a-nodes-copy.md)), and a write by a connection that should be read-only, if the task opens it ([2440](2440-connections-are-compared.md)).

## The runner

| doubt | by reading |
|---|---|
| A failure, a signal, a timeout or an interrupt | Each fails the run |
| A process that exits with 0 before pytest's summary, as by `os._exit(0)` | **It counts as a success,** and its later tests are lost. xdist reported that as a crash |
| A file in which no test is collected | **It counts as a success,** if any other file has a test |
| Shards lose a test | They need one order in every process. No file with a recorded time of over 90 s takes its parameters from a set or an unsorted listing |
| A file that never runs | Each file that has a test is named `test_*.py`, under `tests` |
| Other builds | **Fewer tests** run on 3.14, on the release wheel and with no debugger. `make matrix` has the rest |

## The merge

Each line that the merge removed or added was compared with the lines that 0.6.0's commits had added or removed, and the matches were read. That found the warming above.
It also led to a gap: a call with GPUs or resources is placed before the rules that keep a saved job from being refused for good while its node is away.

## What was done about it

The warming is out again, the deadline's first case has its old numbers, the shared process's deadline is an expected failure, and the kept text's test no longer asserts two runs.
The runner fails a file with no summary or no test. Both open parts are in the README. A saved job now waits for its resources under a new owner, and the two other cases are listed.
The count of records from after a task's end stays looser. Nobody has reviewed these repairs.
