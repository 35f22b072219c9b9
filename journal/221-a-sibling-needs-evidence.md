# A sibling needs evidence

Subject: Adoption and second copies

## The problem

[Telling a twin](131-telling-a-twin.md) had one guess. If the old parent's earlier calls were not known, a launch that came before the paused call's turn and differed in a plain value was taken for a sibling.
A retry that reorders its calls and passes its attempt number then started a second copy.

No better guess exists. The paused call is `fare("bern", 1)`, at turn 3. The retry's first launch is `fare("oslo", 1)` in one program and `fare("bern", 2)` in another, and each differs in one plain value.

## The rule

The guess is gone, with the three degrees of likeness and the test for what looks like a time. A launch of the paused function waits unless it repeats a known sibling, or another launch is closer.

Holding a sibling costs more than time. A parent that waits for each child in turn sticks at its first, so it adopts only after the resume, and a detach before that runs the task again.
So the evidence had to reach further than before.

| the parent | before | now |
|---|---|---|
| Has made over 64 calls of the function | Nothing was known. | A marker carries the digests of up to 32 launches. Older ones go to the session in batches, and it keeps those of the last 130,000. |
| Passes over 4 KiB, or differs only in the values of refs | All such calls had one digest. | A second digest hashes the bytes, with the values of refs for their ids, up to 256 KiB. |
| Is unmarked, and its descendant is caught | Nothing was known. | While a catch is set, a node keeps that second digest for every launch. |
| Was attached in the middle of its loop | Nothing was known. | Its earlier calls still are not, so their repeats wait. |

## Options

| option | verdict |
|---|---|
| Keep the digests for all unmarked work | It would mend the last row, for one pass over the arguments of every launch. Unmarked work pays nothing with no session, so it is not done. |
| A Bloom filter in the marker | A false positive is a second copy. Not built. |
| The session asks the parent's node at a stop | The parent may have ended, and its machine may die just after. Not built. |
| Only the cheap digest | A set of strings pickles in another order on another machine. So small calls keep the digest that parses them. |

The digests are 64 bits, up from 32, as a launch is now compared with many more of them.

## Less work in the session

- Each review judged every waiting launch twice, to give the one in the orphan's place the first turn. It now orders them, and judges each once.
- Each failure and each adoption built the chain of every stop, up to 11,000, and entered it again. A failure now enters only the stops below the task, found with no allocation. An adoption enters none, unless the adopter has failed already.
