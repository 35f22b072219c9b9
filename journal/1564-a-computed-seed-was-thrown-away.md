# A computed seed was thrown away

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). With `default_rng(int(md5(...).hexdigest(), 16))` in a global, tasks drew other numbers in each run.

**Cause.** A seed of 65 to 128 bits that nothing else held was taken for the system's.

**Fix.** The client notes each 16 bytes that `os.urandom` gives, in a Bloom filter, and any other seed is kept. To watch only numpy's own draw was the first idea. But then `default_rng(secrets.randbits(128))` would have begun to give every task the same numbers.

**What changes.** An unseeded generator that came from a task or a file, and is kept in a global, now counts as seeded.

**Left.** A generator that is older than the import of hopstep.

**Tests.** The first three in `tests/runtime/test_task_state_values.py`.

**Undone** in [1570](1570-workers-drew-alike-from-a-random-seed.md).
