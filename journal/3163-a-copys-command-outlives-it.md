# A copy's command outlives it

Subject: Records and copies

A model tester allowed a copy's command and its connection, and then ended the copy. In 10 runs of 12 the command saw the end of its pipe, and committed half of its rows to production. 0.7.0 does the same.

By reading, `ring/src/forking.rs` kills and reaps the worker before it kills the worker's children. Stopping all of them first should mend it. That is not built, and `copys_command_sends_after_its_end` shows the bug.

The same tester showed that a copy reads bytes twice through a duplicated descriptor, as each reader is reopened by itself when the copy first writes the file. That one is new, and also open.
