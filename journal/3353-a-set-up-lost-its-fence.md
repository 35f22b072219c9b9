# A set-up lost its fence

Subject: Code, files and packages

**Found by** a model tester. A lazy set-up with pyarrow, polars or DuckDB destroyed the client's rows with no error, in two usual cases.

**Causes.** [The fence](2421-set-ups-behind-the-fence.md) is a swap of the function's code as its module's import ends. If another module had imported that one, the client's state came afterwards, and put the plain code back. Every test had the task in the set-up's own module. The swap was also undone when any call returned, even one that left before the set-up, as for an empty batch.

**Fix.** The swap is made again after the state. It is undone only once the set-up's flag holds something else than it did after the import. A cached function, or a flag that its label does not lead to, still goes by the first return.

**Cost.** A function whose set-up a worker never comes to pays for the fence at each call. That was not timed.

**Tests.** `tests/runtime/test_task_state_fenced_set_ups.py`.
