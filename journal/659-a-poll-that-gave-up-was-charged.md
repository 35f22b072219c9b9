# A poll that gave up in a pause timed out the paused task's ancestor

Subject: Holds, timeouts and races

**Found by** a model, testing the fix of [entry 418](418-work-beside-a-paused-child.md). No release had it. A task with `timeout=3` gave its child up to 4 s to write a file, and then read its result.
Undebugged, that takes milliseconds. With the child paused for 7 s, it raised `TaskTimeoutError`, against promise 3.

**Cause.** That fix took own code for work if it ended before any paused thread moved, as a poll for the child could not. A poll with a limit can.
Entry 418 saw this and accepted it. That was wrong: such polls are ordinary, and a pause must time nobody out.

**Fix.** The rule is undone, with its message `Moved`. Own code beside a paused child is never charged, as in 0.4.0.

| option | verdict |
|---|---|
| Charge only CPU time | Not built. A poll that spins, or whose check is costly, would still be killed. Work that waits for a disk or a server would still go free |
| Charge all but repeated short sleeps | Not built. A poll can be one `select` or `connect` with a timeout |
| Keep the rule | A false timeout kills a sound job. A missed one lets a slow job end |

**Cost.** The bug of entry 418 is open again: a parent that works while its child is paused can outlast its timeout by that pause.
Its test is an expected failure once more, with the work ending both within the pause and after it.

**Test.** `test_a_parent_whose_poll_gives_up_in_a_pause_is_not_charged`, with a poll that sleeps and one that spins. All three cases failed before the change.
