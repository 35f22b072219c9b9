# Every worker drew the same numbers

Subject: Pickles, errors and a script's values

**Found by** two models, testing 0.4.0 from outside. With `from random import uniform`, or `RNG = default_rng()` in a script, eight workers gave one sample eight times, and `random.seed` in the task had no effect on it.

**Cause.** `uniform` is a method of a hidden generator, which the function's pickle copied. The rule that an unseeded generator stays at home was applied to modules' state alone.

**Fix.** The hidden generators of `random` and numpy go by name. One of the program's that has no seed, and that a function or a class holds, is made anew where it is loaded. A seeded one is still copied, and so is one that is an argument or a result: that is a value.

The hard part is telling which has a seed.

| generator | how | rejected |
|---|---|---|
| `random.Random` | `import hopstep` wraps `seed` and `setstate`, and notes those that the system seeded | Its position shows only whether it has been drawn from. Undoing the seeding arithmetic does show a short seed, but only for a bounded number of draws. |
| numpy's | Its entropy has 128 bits, nothing else holds that number, and its state still fits it | The length alone: numpy's manual advises a literal seed of 128 bits. And `jumped()` or a restored checkpoint has fresh entropy, with a chosen state. |

Where it cannot be told, the generator is copied as before: a `Random` that was made before `import hopstep`, and a `RandomState` that has given over four million words.
For one that has given fewer, a fresh generator with the same entropy is run until it gives the same next four words. Entropy of over 128 bits, such as a SHA-256, is always the program's own.

**What changes for a right program.** `random.seed(1)` in the client used to reach a script's `from random import gauss`, by accident, though never `random.gauss`. The two now agree.

**Test.** `test_workers_draw_different_numbers_unless_the_program_chose_a_seed`.
