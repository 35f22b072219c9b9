# Never running a paused task twice

Subject: Adoption and second copies

## The problem

A paused child is alive and well, and its parent's machine dies. The parent is retried, and launches the child again.

## Who knows what is paused?

| option | verdict |
|---|---|
| Holds carry the list of paused descendants up to each ancestor | The machine that dies may have been about to pass the hold on. The engineer has seen the stop, and no ancestor knows of it. |
| The owner of the job's root keeps a register | A round trip before each stop is shown. A saved job's owner can die too. |
| **The session** | Chosen. A stop is shown only if the session knows it, so there is no window. |

The owner of a marked task asks the session before each retry. The session publishes the paths from that task down to
each stop, and only then answers. If the session is gone, nothing is paused. A descendant that pauses after the answer
belongs to a replaced attempt, and is ended unseen.

## What counts as the same child?

Task ids differ between attempts, and pickles of equal values differ in memo numbers and set order. A child's *place*
is a hash of its parent's place, its function's name, a canonical digest of its arguments, the digests of its ref
arguments' *values*, and how many equal calls came before it.

- The launch's index was the first idea. Threads launch in any order, so it is used only among equal calls.
- Digesting how a ref argument was made, and not its value, would adopt a child that computed on an old random value
  while the new parent sees another. That is a wrong answer, where a second copy is only waste.
- Unpickling both calls and comparing with `==` runs user code, and needs the dead parent's call, which died with it.

## Adoption is a placement hint

A launch at a published place goes to the old attempt's node with "take over this attempt if you have it". If that node
is gone too, the task simply runs, and its own launch adopts the next one down. So parents, grandparents and saved
jobs' owners need no cases of their own.

An engineer may resume the child in the three seconds before the parent's death is known. Its result is then sent to a
dead machine. So an attempt that was paused lately keeps its verdict for a minute. That verdict must not be reused when
a parent is retried for its own *exception*, since the retry may be hoping for another value. The marker says which kind
of retry it is.

An adoption can outlive its reason. When a saved job's owner and its paused task's machine were evicted together, the session had
dropped the survivor before it heard that the top task was adopted, and it learnt an adopted attempt's place only from a survivor. So it took
all below for replaced work, and the retry ran past its breakpoint in 4 of 24 tries. The notice now carries the place (bad3ea9): 0 of 48.
The [outside check](55-independent-check.md) found this, and several million simulated seeds had not. A stop that overtook the notice was still let go, until
[offers](90-offers.md) replaced the matching that is described here.

## Limits

A ref inside an adopted child's arguments is matched by the call that made it, and gets the new parent's value if it had
none yet. If the child had already read it, and that call is not deterministic, the child's result is
[discarded](89-what-an-adopted-task-has-read.md).
