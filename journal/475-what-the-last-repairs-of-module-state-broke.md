# What the last repairs of module state broke

Subject: Module state

**Found by** a model, testing bbe974f from outside. All are mended but the cached loader and the computed plugin, whose fixes were undone. The causes were read, and the commits named from runs on older builds, not by bisection.

| case | worked on 0.4.0 | commit | cause, and a fix to try |
|---|---|---|---|
| header overwrites tasks rows | yes | 388921e3 | The client's header is still in its buffer when tasks append. Flush the client's file before the launch |
| seek in an imports file appends | yes | 388921e3 | The descriptor is swapped for one with `O_APPEND` |
| open as a class attribute binds | yes | 388921e3 | `_open_sparing` is a Python function. Use `functools.partial` |
| flagged log setup empties the clients log | yes | 72bd9f38 | The flag stays at home, and `_outputs` spares files only during imports |
| flagged setup fails on the clients file | yes | 72bd9f38 | `_Effects` sees no change that travels, so the worker runs it again |
| env var setting is refused | yes | c27558e8 | `variables_behind` works by whole statements. Keep the worker's value unless the mix is certain |
| graph keyed by id loses its nodes | yes | 5fb6e7d1 | Only the keys are translated. Keep the client's keys too |
| cached loader doubles its rows | not run | 8ee623fb | Any statement on a local sets `is_on_libraries`. Ignore locals in `_note_change` |
| computed plugin reads an old table | not run | 5bf55d89 | Only constants are reached |
| scripts getter needs the clients file | not run | c79ec168 | The getter runs in the worker. Run it only if it sets a library up |
| lazy thread is not started | not run | 0c76dee6 | The thread counts as an attribute that travels, so the flag does too |
| nested tasks draw the same numbers | no | 06b6d48f | The new seed comes from a count and the state. Mix in who launches |

The four that were not run on 0.4.0 failed on 3ff62c09, passed on 644126a0, and fail again since that build's own regressions were repaired.

The three that come from 388921e3 are mended in [568](568-a-file-that-the-client-and-its-tasks-share.md), the refused setting in [569](569-settings-that-were-refused.md), and the graph in [570](570-a-graph-keyed-by-address.md).
The others are in [580](580-a-flagged-set-up-emptied-the-log.md) to [585](585-nested-tasks-drew-alike.md).

Three rounds of tests now show the same thing. Whether a set-up should run again is guessed from its code, and each change of the guess mends some ordinary programs and breaks others. For the first seven, undoing the commit is the safer course if the fix is not small.
