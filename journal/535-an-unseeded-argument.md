# Tasks drew the same numbers from an unseeded argument

Subject: Pickles, errors and a script's values

**Found by** a model, as what [375](375-the-same-random-numbers.md) left. `[simulate.remote(rng) for _ in range(8)]` gave one sample eight times. So did a script's `random.Random()` that was made above `import hopstep`.

**Cause.** An argument is a copy, and the client's generator never moves on. The older `Random` was seeded before hopstep could watch.

**Fix.** If a launch is given an unseeded generator that an earlier launch had in the same state, its task seeds it anew. The first task has the numbers that the plain call would.
As hopstep is imported, it undoes the seeding of each `Random` among the script's globals. A seed of the program's is short, and so repeats in the result. The system's fills all 624 words.

| option | verdict |
|---|---|
| Seed every unseeded argument anew | A computed seed of 128 bits looks like the system's, so `f.remote(default_rng(digest))` would no longer repeat. |
| Move the client's generator on | hopstep changes none of the client's objects, and cannot know how many numbers a task takes. |
| Do the same for a seeded one | The plain call's second numbers depend on how many the first took, which is not known at the launch. Any others are as wrong, and a seed is often given so that tasks do share numbers. |
| Seed one in a `put` anew | Each reader of a ref must get an equal value. |

**What is left.** A seeded argument, a generator in a ref's value, and a `Random` that was drawn from before the import. The client's next numbers are those of its first task.

**What changes for a right program.** One that restores an unseeded numpy generator's state between two launches, so that both have the same numbers, must pass two copies.

**Tests.** `test_tasks_draw_different_numbers_from_an_unseeded_argument` and `test_workers_draw_different_numbers_from_a_generator_older_than_the_import`.

**It caused two bugs,** which a model found in testing the change. A generator seeded from an MD5 looks unseeded, so its second task drew other numbers in each run. numpy's new seed now comes from the state and the count of launches, and repeats.
And each launch asked again whether it was unseeded, which can search the heap: 12 ms for 0.08. The answer is now kept while the state stands.
