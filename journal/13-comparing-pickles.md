# Comparing pickles

Subject: Adoption and second copies

## The problem

A retried parent adopts a paused child only if it launches the same call with equal arguments. The node must judge
that, and it runs no Python. Comparing bytes fails on ordinary values: `crates/pickled/tests/pickles.rs` has ten pairs of equal values
whose pickles differ under every protocol from 2 to 5. It is enough that two equal strings are one object in one attempt
and two in the next, or that a set was filled in another order. Refs differ always, as each attempt mints its own.

## Options

- **Unpickle in a worker and use `==`.** This runs user code on the debugger's behalf, fails for numpy arrays, and
  is false for objects that define no equality.
- **A canonical pickler at launch.** Every task would pay for it, or marked work would be pickled differently.
- **An existing crate.** Those that I know map pickles to serde's trees, which have no cycles. None was tried.
- **Read the opcodes and hash the structure.** Chosen.

## Which way to be wrong

A missed match leaves an orphan, and the session is told. A false match gives a job another call's answer. So whatever
is in doubt counts as different: `1` and `1.0`; the order of keys in any mapping but `dict` and `defaultdict`; and any
pickle with an unknown opcode, more than 2^20 opcodes or more than 256 levels, for which the bytes decide.

The one deliberate exception is that plain dicts are equal in any order, as they are to Python, although a task could
depend on that order. Sharing is ignored likewise.

Two details would have broken this:

- A state setter is pickled as a call whose result is dropped. Ignoring what is dropped would make all such objects
  equal, so the call is recorded on its object.
- Hashes of shared values are cached, or a list doubled 100 times would never finish. But inside a cycle a hash depends
  on the way in, and caching it would let the order of a dict leak back in. Only values with no cycle beneath are cached.
