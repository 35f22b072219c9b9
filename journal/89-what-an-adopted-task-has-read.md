# What an adopted task has read

## The problem

A parent launches `r = draw.remote()` and then `child.remote([r])`. The child pauses, the parent's machine dies, and the retry launches both again and adopts the child. Its `r` is new.
If `draw` is random and the child reads the old one, parent and child disagree, which no undebugged run can give. There were three ways:

- The child had read the old value before the pause.
- The old ref still worked, as only a worker had died, and the child read it afterwards.
- The old ref was given the retry's value on the child's node while its owner lived, so one ref had two values.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Put the values behind nested refs in the child's *place* | They may not exist when the child is launched, and a launch does not wait for them. A paused child would also get a twin for a ref that it never reads. |
| Give the retry's ref the old value | The retry may have read its own already, and the old one may rest on other values that were lost. |
| Rerun any adopted task that has read a ref | Reruns deterministic programs, which is the common case. |
| **Adopt at once, and audit the result** | Chosen. The pause is never disturbed, and only a task that did see another value runs twice. |

Two promises meet here: a paused task is not run again, and a debugged job returns what an undebugged one would. The second wins, as it does for unequal arguments.

## The audit

A marked attempt notes a digest of each value that it reads through the refs that it was given. Its children send theirs up with their verdicts. An owner whose call has other refs than the attempt's
waits for its own, as the task would have, and compares. If one differs, it discards the result and runs the task, which costs no retry. The wait is an ordinary wait for arguments, so holds needed no new case.

An old ref that the task *returns* is not compared. The adopter writes its own id into the pickle, since a ref is 16 plain bytes there. The first version compared these too, and so reran
a deterministic task whose returned ref was still pending.

An old ref takes the retry's value only once it is known to be lost. It used to take it at the adoption, in case that news was late.

## Wrong guesses

- "A ref is the attempt's own if the attempt is its maker." A lost ref's copy has no maker, so a child that returns it makes it the parent's. Two seeds in 400,000 passed the audit that way. The attempt now
  keeps the set of refs that it was given.
- "A ref has one maker on a node." An adopted task can answer two owners on one node. The real one then passed its heirlooms up as mere loans, and the client lost them.
- "Equal ids need no audit." In storm seed 1000601120 a channel was lost, a doomed retry adopted the task and gave its ref a value, and then the first owner took it back. A ref that has had an alias is now always compared.

## A special case that went

A lost ref used to stay pending for as long as anything on its node was paused, so that a paused `get` would not end its task. That read is put off until the resume anyway. The case is gone, and no seed missed it.

## What is left

An old ref inside a `put` or a pending call that the task returns is compared, not renamed. If it has no value yet and its owner lives, the task runs again. Exceptions all count as equal, as their
text names tasks and machines.

A ref counts as lost when only the channel to its owner is. While the adopted task holds it, any other task on that node reads the retry's value under the old id, and is not audited for it. Storm seed 1000231085
has one ref read as two values after a lost channel and an adoption. No seed has shown this reach an answer. A loan from the real owner should replace the alias.
