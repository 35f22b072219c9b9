# A second copy ran because two long strings began alike

Subject: Adoption and second copies

**Found by** a model, testing 0.4.0 from outside. Two children got queries of 600 bytes that differed at the end, and a replica's number that a retry rotates. The retry's sibling was held as the twin, and the real twin ran beside the paused task.

**Cause.** Calls are compared by hashes of their numbers and strings, and a string's hash covered its first 256 bytes. The sibling then seemed to lack nothing of the paused call.

**Fix.** A string is hashed whole, once however often its pickle repeats it. The two launches now cannot be told apart, so both wait.

**Test.** `test_a_twin_is_not_taken_for_a_sibling_whose_long_argument_begins_alike` in `tests/debugger/test_unrelated_work.py` fails on 0.4.0.
