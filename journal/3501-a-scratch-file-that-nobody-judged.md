# A scratch file that nobody judged

Subject: Module state

**Found by** a model tester. A function that tests `self.dirty` and then saves looks like a set-up, so it got a scratch file in place of the client's. In a task's forked pool it returned "saved", and the file kept its old text.

**Cause.** The end of a task compares the scratch file with the real one, and raises. No task ends in a forked process, nor in a thread that an actor keeps between its calls.

**Fix.** A scratch file is given only where an end is to come. Elsewhere `open` raises `StateError`. That also refuses a forked set-up that would have written the same bytes. To judge at `close` would allow that, but an error from a file that is merely dropped is lost.

Each scratch file now names its task or call. One call's end used to close and judge a neighbour's, in a threaded actor or a shared worker.

**Not refusing ordinary actors.** Once calls were judged as tasks are, two usual habits would have raised:
- A checkpoint under `if self.dirty:`. The actor's instance exists in no other process, so a flag on it cannot mean that the client has done the same. Such a method is no set-up, and writes the real file.
- A file that the constructor opens with `"w"` and keeps. A file that outlives a *task* is taken for a set-up's, and marked so that no other process empties it. In an actor that holds only for what an import or a set-up opens, or the next actor could not write the same path.

**Test.** `tests/runtime/test_scratch_files.py`.
