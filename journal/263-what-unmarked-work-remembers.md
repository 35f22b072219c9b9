# What unmarked work remembers

Subject: Attach, catch and a session's life

## The problem

An attach cannot learn what a task did before it came. Two faults followed from that.

- A loop `for x: get(f.remote(x))` was attached midway, and its machine died. The retry's first launch repeated a call that nobody had recorded, so it
  [waited as a twin](221-a-sibling-needs-evidence.md). The retry never came to the paused call, and a detach ran that task again. 0.3.0 adopted it.
- A child took `ref.hex()` before the attach. Its parent was adopted with [the retry's ref](210-one-value-for-an-id.md), and returned the old id's text.

## The rule

Unmarked work keeps both facts, in one box that an attempt gets at its first launch or look.

- **A digest of each launch.** It covers the function's name, and the length and the first and last 512 bytes of the arguments and of up to four refs' values.
  The box holds 16 with no further allocation, and a parent keeps 65,536. It uses the hasher that the other digests use.
- **A look at an id goes up** to the task's launcher and to the later owners of its results, marked or not. That is one message for each task between, and only for a ref that another task made.

## Options for the digest

| option | verdict |
|---|---|
| Hash whole calls, up to 256 KiB | It is what a set catch does. Every launch would pay by its size. Not built. |
| Hash small calls, and skip the rest | A loop that passes a table would stick. Not built. |
| Keep the ended calls, and hash them at the attach | A parent would hold all the arguments that it ever passed. Not built. |
| **Hash both ends** | Chosen. |

A sample can take a twin for a sibling: the calls must have the same length and ends, but for a small value that changes between attempts and repeats a sibling's.
A marked parent hashes whole calls where it can, so this needs an attach or a call of over 256 KiB.

I did not count the instructions that this adds to a launch.

## A wrong guess

"A ref with no value yet can just be left out of the digest." Then the digest depends on when it is taken. The paused call was recorded at its launch, with the ref pending,
and hashed again at the attach, with its value. Its twin matched the first digest, which passed for a sibling's. That made a second copy in 13 of 15,000 storms.
A call now has two samples, without its refs' values and with all of them, and each is compared only with its like. The same storms then had one copy, of another kind.

## What is left

A look does not follow a value. If the looker's parent has ended, and its result goes to another task that the parent left, that one's result can carry the text to an adopted ancestor.
