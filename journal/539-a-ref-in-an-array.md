# A captured ref in an array of objects was never freed

Subject: Refs and large values

**Found by** a model, reading what [597](597-captured-refs-were-never-freed.md) left, and then shown by a loop: each round put a value, and ran a function that held its ref in a numpy array. After 100 rounds the node held all 100 values.

**Cause.** The collector cannot look into an array, so the worker could not watch the ref, and kept it.

**Fix.** The walk enters arrays of objects, and a view leads to its base.

**What is left.** Any other native object that hides its contents, such as a `datetime.time` with a ref in its zone. Nothing shows whether a task has kept that, and to free the value could lose it.

597 also suspected a ref that overlapping calls return. It was freed in 100 rounds of 30 calls, and with each call's last flush slowed by half a second. A call keeps its process's one slot until it ends,
so no neighbour counts its result. A fix was written, and dropped as nothing failed without it.

**A wrong first test** passed on the old code. Its tasks returned the ref and never read it, so the node had no copy to keep.

**Tests.** `test_a_captured_ref_is_freed_from_an_array_or_after_it_is_returned` and `test_a_captured_ref_that_is_kept_from_an_array_can_be_read_by_the_next_task`.
