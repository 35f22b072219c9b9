# What an adopted task has read

Subject: Adoption and second copies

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

## An alias is not the ref

A ref counts as lost when only the channel to its owner is. The *alias*, the retry's value under the old id, then sits in the node's one table while the real ref lives. It used to pass for the title, so
any task there read it unaudited.

| option | verdict |
|---|---|
| Ask the old owner first, for as long as it is a member | Every adoption after a crash would wait for the eviction, and an heir can still make the ref again beside the alias. Not built. |
| Keep aliases out of the table, and rename ids for each attempt | Removes the case, but every launch, `put` and result of the task and its descendants would need renaming. Not built. |
| **Give an alias a standing of its own, below the title** | Chosen. A loan, an heirloom or a saved job's value replaces it, by the rule that loans had already. |

That covers tasks that come later. Of those that held the ref already, a marked one tells its owner that it has read an alias, and is audited under equal ids. An unmarked one, or one that takes the ref as an
argument, ends as if it had read the lost ref. Only the adopted task may pass an alias on as its own, and the alias never gives way to that heir: the two borrowed from each other in storm 1080203327.

A failed audit costs no retry, and in storm 1080626803 that was a loop: the owner had lost the ref, so its loan never replaced the value, and the task ran thousands of times. Under equal ids
only the first failure is now free, and the next counts as a lost ref.

An alias first ranked below a copy, as a copy is at least the real value. But a child that is launched after a detach reports no readings, and its parent's audit assumes that it reads what the parent would. So an alias replaces copies.

## A child that outlives the audit

In seed 75085636 the adopted task returned the ref of a running child, which had read the old value on another node. The audit compared the alias instead, and the client got both values. That child's readings come after
the verdict. So a ref that a running child had *before* its alias came now counts as unknown, and the task runs again if it returns a call or a `put` that leads to that ref. A child that is launched later is safe, and costs no second run.

## Three ways to lose a ref that was there

None needs a debugger. Each has a scene in `scenes/loans.rs`, as a seed names a run only in the build that found it.

| seed | what happened | fix |
|---|---|---|
| 41347338 | A node took over a saved job, one of whose refs it had borrowed as lost. It stored the value but went on lending it as lost, so no executor took it. The job used all its retries in 65 ms, and failed as `Crashed`. | Unsealing gives the title. |
| 20599442 | An executor had a copy of a value with a lost ref inside. Each retry's loan of the outer ref was known there, and the inner one is lent only with a fetch. | A loan of such a value drops the copy. A client keeps its own. |
| 20024239 | With no fault at all, an owner passed a ref to its heir and freed it, while a loan that named the old owner was on its way. | An heir that has lent the ref in the old owner's name keeps its own loan from there. |

For the last, a borrower that heard "lost" first asked its lender. That hung in one storm of 200,000 (1080209761), where the lender had since come to borrow from it. Keeping a loan adds no wait, but kept from a node with a mere copy it made a ring of loans (storm 1080441840), so it is kept only from the owner. It does not cover a title that passes
through a second heir while the loan is still on its way, which costs the borrower's task a retry.

## Unmarked readers

An alias could still be read with no audit by an unmarked task of the same job, or by one that had the ref inside a value. No seed had shown either. Now every unmarked attempt that can reach the ref ends when it
becomes an alias, unless its owner is the node that lends the alias: its launcher there has been ended or is audited. A later task gets a cached value with an alias inside afresh, and ends if its own loan
is too poor to replace the alias. A flag in each `Run` would spare tasks that hold the ref and never read it, but costs every task a field, and was not built.

Storm 1081141588 at ab256da was no fault of the runtime. The adopted task read its ref once, and got its adopter's value, as it should. The check compared that with what the doomed parent had read under the same id,
and has since learnt about aliases. Storm 1000231085 was described in the same way, and was not replayed.

## A ring of aliases

In one storm, a node lost the same owner several times, and two retries adopted each other's tasks. Each of two refs became the other's spare, and when the owner died, its alias. Neither then counted as lost, so
the next adoption gave them no value and the job hung. A ref no longer takes a spare that waits for it.

## Exceptions, and renaming

All exceptions used to count as equal, as their text names tasks and machines. Their type and message do not, and are now compared, as is the kind of a runtime's failure.

Renaming the refs in a result made a hash lookup at every byte, on the node's thread. `aho-corasick` now finds them. On 256 MiB of random bytes, in a program that did only this, on a loaded host:

| refs | lookups | search | a plain copy |
|---|---|---|---|
| 1 | 444 ms | 118 ms | 128 ms |
| 1,000 | 648 ms | 145 ms | 132 ms |
| 100,000 | about 1 s | 367 ms | 126 ms |

## What is left

An old ref inside a `put` or a pending call that the task returns is compared, not renamed. If it has no value yet and its owner lives, the task runs again. Two exceptions that differ only in attributes
that their message does not show count as equal.
