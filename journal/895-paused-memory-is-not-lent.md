# A paused task's memory is not lent

Subject: Memory

## The problem

0.5.0 lent the unused part of a paused task's `memory=` to production, so that production would not wait. That was a guess
that the borrower ends before the resume. When it did not, and both filled what they had reserved, one was ended for memory:
with two tasks of 700 MB on a node of 1 GB, the test failed every time. So a pause could change an answer.

Two more rows of the known issues were holes in the lending: a parent that polls lent nothing, and nothing was lent while a step waited.

## Options

| option | outcome |
|---|---|
| Lend, and make the resume wait for the borrower | Not built. A `next` would take as long as a production task |
| Lend, and end the borrower at the resume | Not built. Production loses an attempt to the debugger |
| Never lend, and send production elsewhere | Built |

## What not lending needed

- **Production leaves at once.** It used to wait 2 s before it tried another node, which was bearable while lending made that rare.
  Now every large task that meets a pause would pay it. A task that has already been elsewhere still waits 2 s, or it would go to and fro.
- **Whoever waits for a pause counts as paused,** on any node, as that memory is also kept until the resume.
- **A step stays out of another pause's memory.** Steps could start in the memory of any waiting task, and a paused one counted as waiting.
- **A budget.** With no lending, a breakpoint in a wide fan-out could fill every node. The node works out whether a new stop is past
  the budget, as only it knows the sizes. The session refuses it, as only it can tell the engineer, and it had a path for refusing already.

## The size of the budget

The first guess was half of a node's memory. Existing tests pause a task of 700 MB on a node of 1 GB beside small stops, which is
a fair thing for an engineer to do, and half would refuse those small stops. It is three quarters. Each worker counts as the larger of its reservation and its
measured size, so a task that reserves nothing counts too.

A large task must still be debuggable, so at first a node's only stop was exempt. That was not enough: beside a paused task of 700 MiB on 1 GB, a stop in an
empty task was refused once the node had measured its worker, which a test showed under load. An `into` from a large task would have failed in the same way.
Now no worker counts as more than half of the node. A step within a task adds nothing to what is kept, and is never refused.

## What it costs

On a cluster of one node, or for a task that is pinned, production that does not fit beside a pause now waits for the resume.
0.5.0 would have run it, and sometimes killed it. The README lists this as a limit.
