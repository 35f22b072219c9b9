# An orphan's refs

Subject: Adoption and second copies

## The problem

A paused task has a ref in its arguments, and the machine that owned it dies. 0.3.0 gave the old id the retry's value,
as an *alias* in the node's table of objects. Any task there could meet it, so it needed a standing among loans, a
ledger of every read, an audit of every adopted result, and rules to end unmarked readers. [That](89-what-an-adopted-task-has-read.md)
was about 630 lines, and two of the known breaks.

## The rule

When a task pauses, its node fetches the values that its refs lead to. Each ref is then in one of three states:

| the orphan's ref | the launch's ref must |
|---|---|
| has a value there | have an equal one. The launch waits for it. |
| has none, and has been neither read nor passed on | nothing |
| has none, and has been passed on | be the same ref |

At the adoption the attempt is given the launch's refs: from then on their ids replace the old ones in all that its
worker sends. No ref gets a second value, and no other task is touched.

That entry rejected renaming because "every launch, `put` and result of the task and its descendants would need" it. The
descendants do not: they get renamed arguments, and a ref that was passed on before is compared instead. It is one hook.

## What it costs

- An orphan that passed a pending ref to a child is not adopted. If it is only above the pause, its twin runs and adopts
  the paused task one level down. If it is paused itself, it runs again after the resume. 0.3.0 relent the alias to the child.
- An orphan that has the old value of a random ref is not adopted, even if it has yet to read it.
- An adopted task that puts a renamed ref in a new closure is retried, as a function's pickle is named by its hash.
- A pause fetches values that the task might never read. A client's refs are left out, as they are the same in every attempt.

The siblings of a paused task used to be spared when their parent's worker died, for the sake of its refs. They now end, as with no debugger.
