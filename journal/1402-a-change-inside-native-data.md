# A change inside native data reached no task

Subject: Module state

**Found by** a model that tested the client from outside. After a first launch the client set a cell of a polars frame, or extended it. Tasks summed 300 where the plain call gave 350. A long string in a numpy array was missed too.

**Cause.** A digest saw native state only through a buffer or a listed reader. polars has neither, and numpy keeps long strings outside the buffer.

**Fix.** A native class that shows the collector nothing, has no hash of its own and can be pickled is now read by its pickle. An array's strings are hashed.
That rule alone did not mend polars, whose native frame has no pickle: only its Python wrapper has. So polars has a reader.

| reader for a frame of 160 MB, one run each on a busy host | each launch |
|---|---|
| The hash of its pickle | 366 ms |
| `hash_rows().sum()`, which misses the order | 79 ms |
| **Comparing it with a clone,** which shares its memory | 22 ms |

**Cost.** That time, and a pickle at each launch of any other such object in reach. The clone makes polars copy a column at the next change in place.

**Limit.** Native state that only a Python wrapper can pickle, such as that behind a `ctypes` handle, is still not seen.

**Tests.** The cases for polars and strings in `tests/runtime/state_changes.txt`.
