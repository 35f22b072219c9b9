"""What a debugged process changes in Python, so that a pause changes no outcome."""
