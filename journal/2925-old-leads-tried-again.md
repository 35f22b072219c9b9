# Old leads, tried again

Subject: Checks from outside, and users' trials

This entry is model-made. One lead is mended, and two could not be reproduced.

## A `follow` failed for a connection that was lost long before

A session notes each channel that is lost while a step is armed, as word that the step needed it can come later. It kept them for ever. So a `follow` that waited for minutes failed as soon as both ends of any such channel came to matter.
It now forgets one after 15 s in which it was not itself frozen. By then each peer that the step needed has named the next, or has failed the step by its silence. To forget at the next poll would miss a chain of slow peers, and the step would hang.
`a_follow_outlasts_a_connection_that_was_lost_long_before_it_was_needed` pins it.

## A `wait` timed out on a node that was cut off (not reproduced)

[1220](1220-five-hundred-machines.md) saw that twice, about 19 s into a cut. That is about when an idle channel ends, so the guess was that a hold ends with its channel. The simulation excuses evicted nodes, which would have hidden it.

| trial | result |
|---|---|
| The oracle's check of stopped timers, extended to waits on evicted nodes, for 9,500 seeds | None ran |
| Five real nodes behind relays, with two cut off for 26 s and then joined again. Ten callers there looped on a `wait` or a `get` of 1.5 s for a paused task outside: their own child, a ref that was returned from either side, or one that was lent from either side. Once marked, and once attached | None of the 20 timed out |

So in those shapes a hold outlasts its channel and its node's eviction. Not tried: a pause that begins during the cut, which is listed already, and a caller that the cut-off nodes have themselves retried.

## A ring of two jobs did not end (not reproduced)

[931](931-the-outside-checks-repeated.md) suspected the hold that every node presumes when a stop's probe gets no answer. The test was repeated with each of its three nodes frozen, for 0.4 s or 1.2 s, just as the pause was asked for, which is longer than a probe waits. All six rings ended within 1.2 s of the detach and the thaw.
By reading, each presumed hold asks the job's owner, whose answer ends it.

## Only read

| lead | why nothing was built |
|---|---|
| A step's error takes 8 s beside a machine that loses packets | The machine answers now and then, so it has no moment of failure. A shorter patience would fail steps on healthy, slow links |
| A `follow` passes a reader on a node that is just joining | As [2476](2476-the-debuggers-old-leads.md) says |
| [A kept ref's text](2582-logging-a-ref-costs-no-adoption.md) costs a second run | To repeat a text only for an equal value is sound, if `repr` in the retry waits for that value. But the retry's ref is matched with the old one only at the paused task's launch, which may come after that `repr` |
| [The rows on module state](2564-the-rows-after-a-second-pass.md) that were only reasoned about | No fix was seen that is not a new guess. For a removed variable, a task's own read could raise, but only from a further hook in `os.environ`, and with an exception for the node's limits on threads |
