"""What a worker process changes in Python, so that a task runs as it would in a script."""
