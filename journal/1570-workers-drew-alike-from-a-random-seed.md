# Workers drew alike from a seed that `random` gave

Subject: Code, files and packages

**Found by** a model that compared programs before and after [1564](1564-a-computed-seed-was-thrown-away.md). With `default_rng(random.getrandbits(128))` in a global, every worker drew the same numbers.

**Cause.** That fix took a seed for the system's only if `os.urandom` had given those 16 bytes.

**Fix.** It is undone. To watch `getrandbits` too would leave every other way to a random seed, such as a digest of random bytes. Equal numbers in all workers spoil a result, where a dropped seed only keeps it from repeating.

**Left.** A computed seed of 65 to 128 bits is dropped again: `test_a_generator_keeps_a_computed_seed`.

**Test.** `test_a_seed_from_the_system_is_drawn_anew_in_each_worker`.
