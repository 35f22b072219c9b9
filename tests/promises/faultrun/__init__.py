"""A fault run on real processes that is judged by its record alone. See `fault_run.py`."""
