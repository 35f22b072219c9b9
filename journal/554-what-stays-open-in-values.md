# Four bugs in values and scripts that stay open

Subject: Pickles, errors and a script's values

All were found by models.

## The client's `hash()` of a string

A client's secret is 24 random bytes. `PYTHONHASHSEED` makes a secret from 32 bits, so no seed gives it.

**Tried.** The secret is an exported symbol, so a second interpreter was given the first one's. A new string then had the client's hash. But strings keep their hashes: a literal still had the old one, a dict lost its key, and the next import raised `KeyError`.
So it must be in place before Python starts. That needs a launcher that embeds each node's Python, or a preloaded library that fakes `getrandom`, and a cold fork server for every client. Clients of one saved job would still disagree.

To restart the client with a seed would run its first lines twice. To replace `hash` in tasks would miss tuples and `__hash__`. To raise would refuse the shuffles that [385](385-one-hash-seed.md) mended.

## A loaded model goes with each result

This costs memory, and gives the plain call's answer. The only cheap cure sends the global as it came, and that loses what a task has fitted: `test_an_older_result_has_the_constants_that_the_client_has_assigned_since` needs the task's value.
`if MODEL is None: MODEL = load()` and `if MODEL is None: MODEL = fit(rows)` are the same code, so no reading of it tells them apart. It is now listed among the limits.

## A debugged script that chooses another cluster

Its `init` could connect there and run its tasks unmarked. That was not built. The engineer has set breakpoints in those tasks, and they would run past them, on what may be production.
The error comes before any work, and names the option that mends it. To move the session is a redesign ([420](420-the-scripts-own-init.md)).

## Timeouts under a breakpoint on Python 3.11

[393](393-a-refund-in-proportion.md) tried a fixed cost for each event, and a measured one. An exact refund needs the time that the line would have taken untraced, and 3.11 runs other instructions then: tracing turns off its specialised ones.
To trace only the frames that have a breakpoint needs a frame evaluator, with [its risk](543-breakpoints-in-a-subprocess.md), and would not help a breakpoint in the hot function. Nothing new was tried.
