# A cancel that an adoption forgot

Subject: Adoption and second copies

**Found by** a model, reading the code, and shown on a real cluster. A parent cancelled its paused child and returned its ref. When the parent's node was killed, the child ran on after the resume and gave its value.

**Cause.** The cancel waits at the paused task's node. The later owner took the task over, and every change of hands cleared a waiting cancel, as the old owner's wish.

**Fix.** It is cleared only if another task's launch adopts the attempt, since a retry cancels for itself. To send the cancel along with the returned ref would also cover a resume that comes before the takeover. That was not built: a slower machine gives the same outcome with no debugger.

**Test.** `test_a_cancel_outlasts_the_parent_that_returned_the_ref`.
