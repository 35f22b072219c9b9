# Work that is set aside

Subject: The code's structure, and its reviews

**c4ba149a** holds all the work that followed da515c39, as one commit. The commit after it, 8aa01f36, put da515c39's tree back. This entry is model-made.

That work mixed fixes with features, its last outside check failed, and it failed CI twice, for one test each time. Correctness comes first, so the fixes were taken out of it one by one, and the rest waits.
Its own commits, up to 17d7a899, were not kept: only their tree was. So the commits that its journal entries name cannot be looked up.

## What it holds

| kind | what | its journal entries |
|---|---|---|
| Features | Actors, GPUs and resources, `hopstep.util` | 1170, 1191, 1270 to 1273 |
| | Recording, stepping back, `keep`, replay with other code | 1160, 1161, 1265 |
| | `hopstep logs`, the web view, log records for the client's handlers, trace context | 1181, 1260, 1261, 1263 |
| | `py_executable`, deploy files, `exceptions` at the prompt, completions | 1262, 1264 |
| Speed | Ring threads, awaits with no thread, reading ahead, gated hooks, siblings' turns, a profile for release builds | 1100 to 1141, 1182, 1183, 1200 to 1213 |
| Runs | 476 machines, 2,000 nodes, a soak, outside checks | 1151, 1190, 1220, 1232, 1240, 1290 |

[1303](1303-fixes-that-were-brought-over.md) lists the fixes that were brought over.

## Its own open bugs

- A `kill` of a detached actor is lost if its owner has just been lost, and the client ends before another node takes over. It has no test.
- As most nodes thaw after a freeze of 20 s, `get_actor` can raise `ValueError` for an actor that lives. That is not traced.
- A detached actor dies, whatever its `max_restarts`, if its instance and its owner are lost together.
- A ref that a method has returned is lost with the actor's node.
- A timeout inside a method runs out in a pause, and so does one on a task that needs a paused task's resource.
- A method's log records have the actor's id. An `async def __init__` fails with an error that does not say why.
- Recording costs 7% where the aim was 5%. Actors' calls may have become 11 to 37% slower late in that work.
- After `make train`, a release build fails to link until `make clean`.

## To bring it back

`git diff da515c39 c4ba149a -- PATH` shows any part. `git revert --no-commit 8aa01f36` gives all of it as a three-way merge, which conflicts wherever a fix was written again or has come since.
One feature at a time is safer. Its stored options and members have more fields, yet it calls its store format 4, as da515c39 does. It needs a new format, a new protocol version and a new archive in `tests/stored`.
