# One flipped bit undid the last commit

Subject: Saved jobs and their store

**Found by** a model, testing 0.5.0. Bit 0 of byte 9 of `log.redb` says which of redb's two commits counts, and has no checksum. With it flipped, a lone node opened the older commit as whole, and a confirmed key gave a second value.
[325](325-a-flipped-bit-was-served.md) had brought that in: with a two-phase commit, redb does not look at the other slot.

| option | verdict |
|---|---|
| One phase again | Damage to the last commit is then taken for a crash, and rolled back with no word |
| Read the header ourselves, and prefer the newer slot | It ties us to redb's layout, and must check its checksums too |
| Keep the last commit's number in a third file | A third sync |
| **Two commits of one phase, the second empty** | Chosen. It takes the same two syncs. Both slots then name the same rows, so it does not matter which counts, and damage to a row's page fails both |

**The test found two more.** It flips each of the 2,560 bits of each file's header, and 500 seeded bits of the pages in use, in a store that was closed and in one whose node was killed. The store must open with all that it had, or be called damaged.

| before the fix | what happened |
|---|---|
| The same bit of `state.redb` | The last checkpoint was undone. Checkpoints now commit twice too. They no longer save redb's map of free pages, as each opening checks the whole file anyway |
| Two bits of each slot's version, in both files | redb asked for a manual upgrade. That did not count as damage, so a voter would have refused to start, and not fetched a new store |

**Not covered.** A file that 0.5.0 wrote has the weakness until this release has written to it.

**Test.** `crates/control/src/store/tests/flips.rs`.
