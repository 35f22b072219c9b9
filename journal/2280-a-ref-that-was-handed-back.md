# A crash lost the tasks that needed a ref which a child had handed back

Subject: Refs and large values

**Found by** a model. `order` launched `rate`, `invoice([rate])` and `book(rate)`, and returned. A child of `invoice`, on `order`'s node, returned the pending `rate` to it.
Then `invoice`'s worker or node was killed. It was not retried, `book` never ran, and no error showed.

**Cause.** Since [284](284-refs-that-a-process-keeps.md), a pending ref whose maker has ended passes on with whichever task returns it, as one that a module keeps must.
So `invoice` counted as its parent and its last owner. A crash abandoned it, and the loss of the node dropped its value.

**Fix.**

- A ref that the attempt was given, in its arguments or in their values, is only lent when it is returned. So it always was on any other node.
- An attempt that is given up abandons only the children that are below it. Cancels and deadlines already made that check.

**Left,** by reading. The ref still passes on if the child returns a pending ref of its own, whose value then holds it. A crash of the worker spares it then, but the loss of that node does not.

**Test.** `test_a_crash_spares_a_pending_ref_that_was_handed_back`. Its four cases failed before.

**A cancel missed such a ref's task too,** as the same model found. It had left its true parent's trail for that of a task which it is not below. The first change mends that: `test_a_cancel_reaches_a_task_whose_ref_was_handed_back`.
