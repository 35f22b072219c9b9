"""`--code DIR`: the fixed program with its client's settings, or a refusal that names the place.

A job has its client's values. *Probes*, which are tasks, import the old code and the new, to find
where those differ (`merging`). The texts say which statements can have written there, and whether
those are independent of the edit (`flows`, `judging`).
See journal/3600-a-value-is-kept-only-if-independent.md.
"""
