# A removed log handler still wrote

Subject: Module state

**Found by** a model tester. A task took its module's file handler off round a card number, and the number was written all the same.

**Cause.** A worker has a stand-in for each of the client's handlers, which defers to the twin that the worker's import has made. With the twin gone, the stand-in wrote by itself.

**Fix.** A stand-in notes that a repeated import has made its twin, and is passed over while that twin is off. A twin that a task has made does not count: a task that adds and removes a handler of its own must not silence the client's.

**Test.** "a log handler that is taken off" in `tests/runtime/state_ordinary.txt`.
