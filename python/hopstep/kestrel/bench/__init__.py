"""`hopstep bench`: Kestrel's day in small, with every answer and every landing checked."""
