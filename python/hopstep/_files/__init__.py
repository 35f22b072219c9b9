"""No import or set-up in a worker empties or overwrites a file that the client has written.

The client notes which of its functions wrote which files, and that goes with each function that it
launches. See journal/845-a-worker-spares-the-clients-files.md.
"""
