# A service that never warmed up

Subject: Workers and their processes

**Found by** model testers. A module takes longer to import than its caller will wait, and no job ever succeeds.

**With a cancel** ([1663](1663-stalls-that-were-tried-again.md)), each cancel ended the importing process. The first still does, so a cancel of an import that hangs is as prompt as before. A cancel that meets a later import of the same code is answered at once, but the import goes on for up to 30 s, and the function is not called. `force=True` always ends it.

At first every such import was left, each in its slot. A model tester cancelled a batch whose import hung, twice, and the client's next task waited for 27 s. Now only one is left for each code, and it takes no slot.

**With a deadline,** I first thought that the importing process was ended too. It is not. A parent that is given the deadline's error loses its process, as that error can leave anything half done. The next job's parent took the one warm process, its child began a cold one, and the parent lost the warm one. Each job ended as many as it made.

| option | result |
|---|---|
| Keep a late reader's process | Unsafe, as above. Not tried |
| Fork a replacement, and have it import ahead | It would run the client's code for no task. Not tried |
| The next call of a late reader's function starts a new process | Built. Of the tester's 40 jobs 14 failed, and one in six was still failing at the end, probably as parents on other nodes went on taking the leaves' processes |
| A warm process is kept from tasks above the one that it last ran | 6 and 11 failed, and none after the 14th. Chosen |

A leaf is never a late reader, so its processes now only grow in number, and then those of the level above. The rule holds only for tasks with a deadline, for a minute after one was late beside a slow import. One job at a time, a service whose every level imports the module fails 2^levels - 1 jobs on each node first.

**Test.** `test_a_caller_that_gives_up_sooner_than_an_import_ends_is_served`.
