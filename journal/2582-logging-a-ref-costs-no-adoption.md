# Logging a ref costs no adoption

Subject: Adoption and second copies

## The problem

Since [2475](2475-adoption-forges-nothing.md), a paused task that has kept a ref's text runs again after a retry above it. Much plain logging counted as keeping:
`self.log.info(f"{ref}")`, a local logger, `str(ref)` or `ref.hex()` among a logger's arguments, and `print(ref, file=sys.stderr)`.

## A second attempt at both promises

A model worked these through, and built only the last.

| option | verdict |
|---|---|
| The retry's ref takes the old text at the adoption, if nobody has looked at its own | Sound, unlike repeating every text. But each holder on any node, the client too, must ask the owner before its first `repr`, and the retry that logs its own ref before the launch still loses the adoption |
| Adopt, and search the process and the result for the old text | It misses a digest, an order that was sorted by it, and a file's name. That is a wrong answer |
| Return a subclass of `str` that reports its uses | An f-string copies it into a plain one |
| Trust any method that is called `info` or `error` | `results.error(f"{ref}")` may keep it |
| **Follow the text through its expression, and look at the object that gets it** | Taken |

The instructions that can use a text are those whose source span encloses it. It may pass through formatting, `str`, `repr`, a literal's `format` and a slice, and must end in `print` or a logger.
The logger is found in the frame's variables without `f_locals`, which on Python 3.11 would keep deleted values alive. No property runs. Anything else, and any jump on the way, counts as keeping.

`hex()` is judged only in marked work, as production uses it for keys in hot loops. So a task that logged a `hex()` before its attach still runs again.

## What is left

A task that really keeps the text runs again, with an event. So does one that logs an f-string through another library. That stays listed as a miss of promise 3.
