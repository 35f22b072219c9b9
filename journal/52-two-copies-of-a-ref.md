# When a returned ref gets two values

Subject: Refs and large values

## The problem

A task on M launches a child and returns its ref before the child ends. The ref and its call pass to the caller's owner H1, and from there to
H2. If H1 dies, H2 runs the call again, though M is alive and has the first result. In 4 seeds of a million one task read both values. It needs
no debugger. The oracle had hidden it, by excusing any change within 20 s of a lost channel.

## Options

Only the last was built.

| option | verdict |
|---|---|
| M abandons the task when it loses its heir | It ends the second copy only where nothing on M holds the ref, which is where two values do no harm. Otherwise it can starve a sibling that nobody waits for. |
| Loans carry a generation, and a higher one replaces a cached value | A field in every loan. A loan that was sent before the rerun still leads to the old value. |
| **H2 asks M** (3442ade) | Chosen. The heirloom names its first maker. If M has kept the object, there is one value and no second run. If not, nobody on M's side can see the old one, and H2 runs the call. |

The fallback was already there, from another seed. A ref in the call's arguments can be lost on M alone, when M had borrowed it through a node that
died. M then failed the task as lost, and the client got that as its answer. An heir now runs such a call itself (899d679).

## What was left

If the channel between M and its own heir was lost while both lived, there was nobody else to ask, and the task ran twice. An adopted task's old refs
also took the retry's values on its node only. [88](88-one-value-for-a-returned-ref.md) and [89](89-what-an-adopted-task-has-read.md) mend these.
