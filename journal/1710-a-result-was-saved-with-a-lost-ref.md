# A result was saved with a lost ref

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code and then staged it. A module kept `hopstep.put(table)`, and a later job returned that ref just after its node had frozen. The key's result held `ObjectLostError` for good, despite `max_retries=-1`. So did a plain job's.

**Causes.** There were two.
- A kept ref with a value went whole only to a client, and was lent to any other caller. The reasoning was that a task which loses a loan is retried. It is not, once it has returned the ref in turn.
- The job's owner saved whatever it had gathered. Only `submit` looked for lost refs.

**Fixes.**
- A readable value goes with the result unless its maker is still running in the same job.
- The owner keeps the top-level task, its code and its arguments until the gathering ends. A lost ref then retries that task under the rule for any task that reads one (`saved/reruns.rs`). This covers every way to a lost ref, such as a pending one that another caller had first.

**Choices.**
- With no retry left, the result is saved as before. Failing the whole job would throw away its other values, and running it again would break `max_retries=0`.
- A job that was given a lost ref is not retried, as it would lose it for ever.
- Lending only large values would have spared the cost below, and left the bug in place for plain jobs.

**Cost.** A kept value is sent each time that a task returns its ref to another node, as a fresh `put` is. A job's arguments live until its result is gathered.
A task that fetched and read a kept value of 20 MiB 15 times took a median of 143 ms each, against 0.5 ms before (one run each, of development builds on a busy machine).
Sending the value only to a node that has no copy would win that back. Its owner does not know which have one, and that was not tried.

**Tests.** `tests/runtime/test_task_lost_results.py`. Three of its four cases failed before. The fourth pins the choice for `max_retries=0`.
