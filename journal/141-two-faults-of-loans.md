# Two faults of loans

Subject: Refs and large values

Both came from the [last million seeds](116-late-news.md#the-last-million), and need no debugger. Each has a scene in
`crates/sim/src/scenes/loans`. They came about once in a million seeds, so a run of that size shows little either way.

## A value that was kept for ever

An earlier owner of a returned ref keeps a copy. If a ref inside that copy is lost, its heir may have made it again, so 900e8b7
let the copy give way to the heir's loan. But the heir may still hold a loan from the earlier owner, and then neither is ever repaid.

| option | verdict |
|---|---|
| Refuse the loan if it comes from an heir | It brings back the job that fails 31 times on the lost ref. It also misses a ring of three. |
| Take the loan, and forgive the heir's | Not built. The heir's later repayment could cancel a newer loan. |
| **Take no loan, and only fetch the value again** | Chosen. What the earlier owner needs is the loans of the refs inside, and those come with the value. Loans of a returned ref then only ever run from earlier owners to later ones. |

## A healthy task that ran twice

Many nodes stand in for a client as a ref's owner. A node that had the ref from one repaid a second's loan at once. If the first
then died, the ref was lost for every task there, though the second still had it.

Keeping both loans would have doubled the cases in which a ring can form. The node instead remembers the other owner's name, and
borrows from there if the first is lost. That owner still holds the ref, as its task has not ended. When the client itself is lost nobody turns to
another, or two that stood in for it would wait for each other.

## A result that only lent its client a ref

A storm with more races than usual (1000113306 at 0686dd3) gave a client "ref is lost" for a ref that it held, in unmarked work. The top task had returned a ref that
another task on its node had made. The result only lent it, the client was frozen for 34 s before it could fetch, and the node wrote the loan off.
A client now gets every finished value that the node owns with the result itself, whoever made it. It fetched them all at once anyway, so no more bytes move.
