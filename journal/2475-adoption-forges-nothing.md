# Adoption forges nothing

Subject: Adoption and second copies

## The problem

To save a second run, [a retry repeated](870-ids-that-a-retry-can-repeat.md) the text of the lost attempt's refs. One text then named two values, and a cache by `repr` gave the retry the old one.
And a task that had hashed reordered refs was adopted with a `set` in another order than its parent's.

## Options

| option | verdict |
|---|---|
| Repeat the text only for an equal value | The retry can take the text before the value exists. Not built |
| Replace the old text in the adopted task's result | It misses a file's name and a digest. Not built |
| Adopt no task whose refs were reordered | It would run tasks twice that never looked. Not built |
| Every task tells its node of each ref that it hashes | Production would pay. Not built |
| **New text for every attempt. A marked task tells of a hash, and an attached one counts as having hashed all** | Taken |

A ref now hashes by its present id, and no longer by its first. Otherwise a task that hashed only after its adoption would still have had the old order.

## What it costs

A task that has kept a ref's text, or hashed reordered refs, runs again after the resume, with an event. That misses promise 3, and is listed. `print(ref, file=log)` counts as keeping, and so does an f-string for a logger that is not a global.
Printing, a global logger's methods and any logger's arguments cost no adoption, as before. A dict's order does not go by hashes, but `__hash__` cannot tell it from a set.

The repeated series, the hidden bits of an id and three fields of messages are deleted.
