# Two holes in the fence that a review read

Subject: Code, files and packages

**Found by** a model's review, by reading. Neither was shown on a cluster.

**A full queue.** A worker learns of its native writes to [the node's copy](2561-native-writes-to-the-nodes-copy.md) from fanotify, whose queue other workers' events can fill. The overflow was ignored, so a write after it went unseen. Now each file that has changed since the last look counts as written. That may blame a task for another worker's write.

**A pid by chance.** An exit handler's native code could destroy any file with the worker's pid in its path, so pid 24 could empty `/data/01/24/rows`. Now the file or folder with that name must not be older than the process. The guards in Python still go by the name alone.

**Tests.** Those in `fence/src/own_uses.rs` and `fence/src/handlers.rs`.
