# The store's types were the wire's

Subject: Saved jobs and their store

**Problem.** A model's review found that `Call`, `Options`, `Outcome` and `Member` were both messages and the stored format. postcard has no field names, so one more field in a
message would have made every saved job unreadable, and only the archives in `tests/stored` could have shown it. Every launch's options also went through the encoding that keeps format 1 readable.

**Choice.** `protocol/src/stored.rs` has a form for each, and the log, the rows and pickled functions are written through it. The logic keeps the live types.
A change to one does not compile until its author has said what is stored. Ids are shared, as they are their own bytes.

| option (reasoned, and not built) | why not |
|---|---|
| Only pin the bytes | The test would fail, but offer no way to change a message |
| serde's `remote` derive | Each `Vec`, `Option` and pair around a remote type needs a wrapper of its own |
| An encoding with field names | Every row would have to be migrated, and the old forms kept to read them |
| Keep the forms in `control` | The first plan. But a pickled `@remote` function holds its options, and is stored inside a job's code, so `python` needs them too |

**Check.** `control/src/store/tests/pinned.txt` has every kind of entry and row that outlives a process, openraft's own types included. It was written by the old types, and the new ones
give the same bytes. So the format's number is unchanged.
