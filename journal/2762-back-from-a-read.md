# `back` from a value that a `get` returned

Subject: Records and copies

## The problem

Most programs write `prices = get(refs)`, and often keep no name for the refs. `back prices[1]` was refused.

## Options

Only the last was built.

| option | why not |
|---|---|
| Keep each value, and compare by identity | A debugged task could tell: a finalizer runs late, and a ref that it appends to the list is never dropped |
| Keep only its address | Python uses a freed address again at once, so a float that the task has computed leads to an unrelated task |
| Compare pickles with the tape's | It runs the user's code, makes all equal prices ambiguous, and a class's pickle depends on its pickler |
| The address and a *print* (chosen) | |

A print hashes the addresses, types and plain contents of a value's first 64 parts. An instance is known by a weak reference instead, so it may change. An array gets none, as numpy will not resize one that has a weak reference, and its first 4 KiB are hashed.
Only a traced thread notes its reads. Other work pays one test of a flag for each `get`.

## Objects that Python shares

Small integers and `None` are shared, so a 3 that the task has counted looks like the 3 that one `get` returned. Telling them apart takes the flow of data through the bytecode.
The first version let them match by value, and so could land in a task that had not made the value. A list of such types would miss enums and classes.
Now a read notes whether anything else held the object as `get` returned it. If so its task is only offered, as a candidate, which costs the engineer one more command.
