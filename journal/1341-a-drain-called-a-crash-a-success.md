# A drain called a crash a success

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. A node was killed during its drain, and the command said that it had left.

**Cause.** Any end of the life counted. For a last node, so did losing touch with it.

**Fix.** A node that finishes commits `Drained`, and only that is success. It gives that 5 s, where a goodbye had 0.3 s. It also tells the commands that are connected to it, as a last node has nobody else to say it.

**Not enough:** testing `left`. A node that Ctrl-C or its time limit stops also says that it left, with its tasks cut short.

**Test.** In `tests/cluster/test_drain_outcomes.py`: `test_a_drain_that_is_cut_short_fails`.
