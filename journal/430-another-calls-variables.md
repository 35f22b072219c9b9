# `up` showed another call's variables as live

Subject: Looking at values

**Found by** a model, testing 0.4.0. With four threads, three of four children showed another order above them. A plain loop showed the next call's.

**Cause.** The launching frame was looked for by its function's name and its depth.

**Fix.** A launch gives each frame an id, and only that frame is live. The frame's address would not do, as the next call usually gets the same. A reference would keep its variables alive,
and frames take no weak ones. So the id is the frame's `f_trace`, which ends with it. If another tool has that, the frame is shown as at the launch.

An ancestor that launched before an attach recorded nothing, and is still shown where it is now.

**Tests.** The first two of `tests/tracer/test_tracer_exact.py`.
