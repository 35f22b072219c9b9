"""The parts of `copy_run.py`."""
