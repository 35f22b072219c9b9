# One value for a returned ref

Subject: Refs and large values

## The problem

A task returns the ref of a child that is still running. [Until now](52-two-copies-of-a-ref.md) the heir ran the call again whenever its channel to the maker
ended, though the maker might live and hold the first result. A client that is stopped for 15 s was enough: it then read one value, and a task on the maker's side another.

## What can be promised

The simulation's rule was that any two reads of a ref agree, with excuses. No design meets that rule without them. If the maker's machine dies just after a task there has
read the value, and before the heir has it, the retry must make another. What a user relies on is that **every answer is one that some undisturbed run would give**.

So each run now carries all that it has read, and all that those values were computed from. A client that ends up with two values of one thing breaks the rule, with no excuse.
A second rule covers work that nobody reads: a launch has one result for as long as the machine that launched it is a member. On the old runtime the first broke in
66 of 200,000 seeds and the second in one. [Adoptions](89-what-an-adopted-task-has-read.md) needed a fix of their own.

The new rules first replaced the old one. A model-made review showed that they missed two values under one id in a run with no fault, so the old comparison stands beside them.
At 1d37882, none of a million fresh seeds (from 10,000,000) broke a rule about values, answers or leaks. Five broke rules about steps and lost machines.

## Options

These were weighed on paper. Only the last was built.

| option | verdict |
|---|---|
| Nobody reads a value until its last heir has it | The only one under which no two reads ever differ. But in `return g.remote(f.remote())`, `g` would wait while `f`'s result went to the client's laptop and back, with no fault at all. |
| The heir always reruns, and loans carry a rank so that its readers never use the maker's copy | The maker's node may run those readers. It would need two views of one ref, and titles come round to the same node all the time in a small cluster. |
| **The heir asks again while an earlier owner is a member** | Chosen. There is one decider, with no new message unless a channel is lost. |

## What asking again needs

- **The whole line of owners**, not only the first. A middle heir may have the value when the maker is dead.
- **The maker must still have it.** A middle heir used to repay as soon as the value came. It now waits until it lets the ref go. An owner that loses an heir keeps what it
  had promised for a minute after the last of it has a value, and frees it all together. Otherwise the heir could get `s = f(r)` from the first run and `r` from a second.
- **A task's results count together.** In one seed of a million the maker died between the two results of one task, and the client had one from each run.

## What failed

- Keeping for two minutes left a `follow` of such a ref armed for as long, in 9 of 400,000 seeds. It now fails when the heir is lost.
- A bound on the asking was planned, for a dead maker that no majority can evict. A client that is offline cannot tell that case from its own, and would rerun beside a live
  copy. So it waits for the majority, which costs only time.

## The leak of seed 2522990

A node kept a loan after an adoption, and that was never understood. The seed no longer gives that run, but the code still had a fault that fits, and another seed showed it. When a ref's owner
dies, each node with a copy becomes its owner, and any new loan replaced such a copy, as an heir might have made the ref again. Adopted tasks go on lending those copies. Two nodes whose loans
crossed each gave way to the other, and neither was ever repaid.

A loan now says whether its owner has the title, a copy or nothing, and a node gives way only to a better one than its own.

The next million showed a second fault that fits (11379563 at b275191). A task returned such a copy to a parent on the same node, which inherited it from itself and kept that loan for as long as reads were claimed elsewhere.
Which of the two the old seed met is not known.

## What came after

Two cases could still put both values into an answer, and [receipts](106-receipts-for-returned-refs.md), the first option above, closed them.

Two more rings of loans leaked, each now with a scene in `scenes/loans.rs`:

| seed | ring | fix |
|---|---|---|
| 90026877 at 8cd202b | A node returned its copy of a dead client's ref. The heir kept its loan from there, and later lent the ref back as the title. | A copy never gives way to its own heir, as an alias already did not. |
| 1078518135 at 67864b7 | An owner that had freed a ref ignored `Borrow`, so two borrowers kept their loans from each other. | It lends the ref as lost, which removes a case. |
