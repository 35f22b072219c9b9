"""`--code DIR`: the fixed program with its client's settings, or a refusal that names the place.

A job has its client's values, and nothing says which of them the client set. So *probes*, which are
tasks, import the old code and the new. See journal/3403-a-fix-is-merged-three-ways.md.
"""
