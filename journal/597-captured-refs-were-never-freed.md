# Captured refs were never freed

Subject: Refs and large values

**Found by** a model, testing the fix of journal 591 from outside. A loop put a value, ran a function that captured its ref, and dropped both. After 400 rounds the node held all 400 values
if a method of a local class read the ref, and 373 with four calls at once in a shared process. 0.4.0 held none.

**Cause.** Journal 591 took false alarms to be rare, and both of these came every time. The walk stopped at classes, so a ref in a method was kept at once. And a call took its running neighbours' references for something left behind.

**Fix.** If the walk misses a ref, a second one enters classes. The counts are read once, before the first call, and only the last of overlapping calls compares them. Until then the running calls hold the refs.
Always entering classes was not tried: it would walk much of a library for each closure.

**What remains**, by reading. A ref in an object that the garbage collector cannot look into is kept until its function is unloaded. So is one whose counts change for another reason, as when overlapping calls return it.

**Cost.** A second walk as such a function is loaded.

**Tests.** `test_a_captured_ref_is_freed_after_a_method_or_overlapping_calls` and `test_a_captured_ref_that_a_method_keeps_can_be_read_by_the_next_task`.
