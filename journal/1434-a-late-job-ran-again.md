# A late job ran again and gave a value

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. A job's deadline passed while its owner was silent. The next owner started it afresh, with a new deadline, and saved a value.

**Cause.** An executor offered no attempt that had run out of time, so nobody told the next owner.

**Fix.** It offers a late attempt too, and keeps the error as the verdict of one that ends late. That alone would let an attempt that hangs past the retention be offered to the next job with its key.
So the executor asks to be told once the error is saved, by the messages that it uses for a kept result, and offers nothing after that.

**Test.** `test_a_deadline_that_passes_while_the_owner_is_silent_is_the_result`.
