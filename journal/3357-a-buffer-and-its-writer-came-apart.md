# A buffer and its writer came apart

Subject: Module state

**Found by** a model tester. A module kept a `StringIO` with a `csv.writer` on it, and in tasks each row came out empty.

**Cause.** The buffer has a pickle, so the global became a copy of the client's. The writer has none, so it stayed the worker's own, and wrote to the buffer that had been replaced.

**Fix.** A `StringIO` or a `BytesIO` is filled in place, as an array is. That holds whether or not the client has used it.

**Left.** A writer's own state, such as a compressor's, is still the worker's.

**Test.** "a buffer and its writer" in `tests/runtime/state_ordinary.txt`.
