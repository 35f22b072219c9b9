"""The parts of `store_run.py`."""
