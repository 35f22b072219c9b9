# One value for an id

Subject: Refs and large values

## The problem

An adopted task [uses its adopter's refs](132-an-orphans-refs.md). Its node replaced their ids in all that the worker sent, and the worker never knew.
So the task read the retry's value under the old id, while a leftover of the old attempt read the old value under it. The simulation met that
[twice in a million seeds](148-the-million.md), and the oracle was changed to allow it, as "no answer rests on both".

That was wrong. A program with no fault but one `raise` shows three wrong answers on real processes, every time:

- The task returns `ref.hex()`, and its caller has another.
- It passes the ref to a child that returns it. That one has the new id, so it is unequal to the task's own, and no key of the task's dicts.
- Two tasks log an id and its value, and disagree.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Adopt only if every ref has an equal value already | A task whose argument was pending at the crash would never be adopted. Promise 3 says that it is. |
| End all other readers of the old ref before the adoption | They may have read it already, and only the lost owner knew who they were. |
| Replace the old id's text in the result | It misses anything that is computed from the id. |
| **The ref becomes the new one, id and all, unless the task has seen the old id** | Chosen. |

## The rule

The node tells the worker of the new ids before any value that is read under one. `hex()`, `binary()` and `repr()` then give the new id. Refs
compare and hash by the id that the attempt began with, so a dict that has one as a key still works.

A task that has looked at an id has made it an input. So that ref is equal only to itself, and a retry with another waits as a twin. The worker
cannot know that it will be attached later, so every task says so when it looks, in a note that waits for its next message. The node keeps one bit on the object.
If a look and an adoption cross, the node sees a stale id and runs the task again. The debugger's own display of a ref is no look.

Two refs that the task can tell apart must stay apart. So a launch that has one ref where the orphan had two, or that swaps them, is another call.

The oracle now compares any two reads of an id. It used to excuse 20,546 of 23 million reads.

## What it costs

- A task that prints a ref which another task made, and is then orphaned, runs again after its resume. It used to be adopted.
- An `ObjectRef` has 16 more bytes, and making one reads a thread-local. I did not time that.

## Children

My first version left out the task's children. One that was given the ref before the adoption keeps the old one, which is sound for values. But it can
return the id's text, and its caller then has another. Refusing every orphan that has passed a ref on would close that, and would also refuse the common way to
share a table. So a marked task's look goes up to its callers, ahead of its result, and counts as theirs.
A caller that has been adopted by then runs again, once it is no longer paused. That needs a retry, though the first is free.

## What is left

- A look does not go up from a child that is not marked, such as one that ended before an attach, nor past a parent that has ended.
- `hash(ref)` is no look, so a set of refs has the order of the old ids.
- `current().task_id` of an adopted task is the old one.

## A lost ref in a `submit`

A task that submits a lost ref is retried. One that was paused just then could not be ended, so its job was saved with the error in it, and a key gave
that job to the retry. Now nothing is saved, the `submit` gets no answer, and the task ends at its resume.
