# What is left open in set-ups and exits

Subject: Code, files and packages

Each has a test in `tests/known_issues/test_known_set_ups.py`. No fix was built for these.

| bug | the fix that was considered |
|---|---|
| A repeated set-up appends to the client's file again | A scratch file, as for `"w"`. But a set-up's own log line, or a file that it keeps open for tasks, looks the same |
| A task seeks to a place that its worker's import noted, and overwrites the client's rows | To refuse every overwrite would refuse programs that write at offsets on purpose |
| An exit handler is killed after a second while its node has no memory left | To wait longer leaves running tasks to the kernel's killer. Waiting only while the process writes may do |
