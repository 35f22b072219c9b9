# Telling a twin from a sibling

Subject: Adoption and second copies

## The problem

A retry launches `fare("rome", t2)` while `fare("rome", t1)` is paused. That launch must wait. But the retry also launches
`fare("oslo", ...)`, and the list of what the old parent had launched died with its machine. The two mistakes are not alike:

- Letting a twin run breaks a promise.
- Holding a sibling costs time. If the parent waits for each child in turn, it then does not come to the paused call
  until the resume, so `adopted` comes late, and a detach before that runs the task again.

## Options

None of the rejected ones was built. Each fails on a program that is now a test in `test_twins.py`.

| option | fails when |
|---|---|
| Hold the launch at the orphan's turn, and only that | The calls come in another order. |
| Hold every unequal launch of the function | A plain loop waits for each child, so the retry sticks at the first. |
| Hold a launch that shares an argument which no earlier sibling had | The job was attached, so nothing is known of the siblings. |
| Hold a launch that differs only in what looks like a time or a random number | The noise is an attempt number, or honest siblings differ in floats. |

## The rule

A launch of the orphan's function, at its depth, below a retry, waits unless something shows that it is another call:

1. **It repeats a known sibling.** A marked launch carries 32-bit digests of its parent's earlier calls of the function, up to 64.
2. **Another launch is closer.** A key lists its numbers and strings. A twin lacks only the orphan's noise, and a sibling lacks
   that and more. So a launch runs once another lacks a strict subset of what it lacks. In a fan-out this leaves just the twin waiting.
3. **The siblings are unknown, it comes before the orphan's turn, and it differs in a plain value.** This is the one guess. It is
   wrong only if the job was attached or the loop is long, *and* the order has changed, *and* the noise is a small number or a word.

`relaunched` is reported after 0.3 s, as a sibling is often let go a moment later.

## After the resume

The plan was to cancel the orphan at its resume. But a held launch may be a sibling, in a loop over a set, and the equal
call may be yet to come. So the orphan gets 5 s to finish while the launch still waits, and its result is kept. Only then is it ended.

## Saved jobs

A `submit` with no key makes a new job in each attempt, with no debugger too. Giving the retry the old job would change
that, so the new job is saved at once, and its top-level task waits while the old one is paused. The marker that is saved
with it names the attempts that submitted it. `submit` itself never blocks.

## Strays

An attach does not learn the ancestors of a task whose parent has ended and dropped its ref. Any retry in the job may have replaced one of them. Adopting it
could take a result from a live caller, so launches of its function below any retry only wait.
