# 225. The runtime's parts keep their own state

Subject: The code's structure, and its reviews

**The problem.** `Runtime` had 43 fields, and its methods were spread over 76 files. Any of them could change any table.
The files were small, but a reader of one could not tell what it might touch. `workers.rs` changed attempts, `estate.rs` changed
tasks, and `cancel.rs` changed both.

**Why plain objects do not work.** The parts call each other in a cycle: a verdict resolves an object, which wakes a task, which
is placed, which lends objects. A method of `Owner` cannot borrow `Objects` while a method of `Objects` is calling it.

| option | for | against |
|---|---|---|
| Parts that return events, which a loop dispatches | no cycle at all | It changes the order of work within a turn, so seeds could not show that behaviour was kept. A queue operation for each wake |
| Folders with private fields, and methods still on `Runtime` | the smallest change | A call does not show which part it goes to |
| Folders with private fields, and plain functions | each call names its part, and `mod.rs` lists the interface | Every function takes the whole runtime |

The last was chosen. The second was built on the way to it, and compiled. The first was not built.
Other parts read a table through `Deref`, and there is no `DerefMut`.

**What had to move.** Some twenty places changed another part's records. The worst was one closure that was given an attempt and its
worker together. It is now five methods of `Workers`, each of which keeps a worker's counts and its lane's lists in step.

**The check.** 4,000 seeds and 1,000 storms gave the same counts before and after (6f920e4), and 81 replays the same traces.
Instructions of `hopstep-sim fleet 8`, a release build under Cachegrind, one run each: 598.37 million before and 598.33 after.
That count includes the simulation's own work and 60 sessions, so it would hide a small change on a task's path.

**How it was landed.** Others were changing the same files. So each change was a script that could be replayed on the newest commit,
and on anybody's unfinished work, after which an ordinary three-way merge succeeds.

**Left as it was.** `Lanes` is shared by the executor and the workers, and `Peers` still has public fields.
