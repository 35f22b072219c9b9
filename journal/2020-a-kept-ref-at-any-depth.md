# A ref deep inside a kept value spoilt later jobs

Subject: Refs and large values

**Found by** a model, by reading ([1946](1946-a-ref-inside-a-kept-one.md)). A module kept `put([put([pending])])`. After that job's cancel, the next saved job got `TaskCancelledError`.
Writing the test showed a plainer way in: one `put` that a child made and returned.

**Cause.** A task knew only the first value round its ref, and the process held another.

| option | verdict |
|---|---|
| Go through a value's refs at each `put` | A small box round 100,000 refs would cost that many each time. Not built |
| Take a process for a keeper whenever its `put` is inside another | A failed parent's children would run on. Not built |
| **Note for each ref the values that it is in, and climb at a failure** | Built, in `objects/nesting.rs` |

**Cost.** A node has one more entry for each pending ref that is in a value. That was not timed.

**Left,** by reading. The climb ends after 64 values, and a ref remembers 16.

**Test.** Four more cases of `test_a_cancel_leaves_no_ref_inside_a_kept_one_to_later_jobs`. Three were seen to fail without the fix.
