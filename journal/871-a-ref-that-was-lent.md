# A pending ref that a paused task has passed on

Subject: Adoption and second copies

## The problem

A paused task was given a ref with no value yet, and passed it to a child. When its parent was lost, so was the ref. The task's node could not know whether the child had read it,
as a reader asks the ref's owner directly. So the ref [was equal only to itself](132-an-orphans-refs.md), and the task ran twice.
For the same reason, a `follow` said that a ref had been read which an adopted task had only passed on.

## Options

Only the last was run.

| option | verdict |
|---|---|
| The old id gets the retry's value | An id would have two values. |
| Take a ref that is lost here to be unread everywhere | The owner can die between sending the value to the child and to the orphan. That is a wrong answer. |
| Reads go up the tree, as looks at an id do | Silence would mean unread. So a lost message, or a child that is not marked, would give a wrong answer. |
| **A ref counts as read until it is shown not to be** | Chosen. |

## The rule

There are two ways to show it (`agent/src/adoption/lent.rs`).

- A marked child that returns no refs tells its owner, ahead of its result, which of its refs nothing at or below it has read.
- A child that waits at its owner for its arguments has no result. One that fails for the lost ref is put back to wait, for as long as its parent may be adopted.
  The adoption replaces the refs in its call. With no debugger the retry would launch it again too, so that costs it no retry.

Marked work pays one message for each task that leaves a ref unread. Unmarked work sends none.

With [870](870-ids-that-a-retry-can-repeat.md) and [872](872-no-closest-launch.md), the agent grew by 257 lines and the session shrank by 27. None of 9,000 fresh seeds broke a rule.
The simulated workers mint ids in the old way and take no text, so only tests on real processes cover 870.

## What is left

The ref is still equal only to itself while it has no value, if the task has put it in a value, a closure or a saved job, has passed it to a child that returned a ref, or had launched anything before an attach.
