# Values filled the whole disk

Subject: Refs and large values

**Found** by a model tester. Values took a small disk's last block, and `submit` was then refused.

**Cause.** Only spilling asked for room to spare. Values that came past the budget did not.

**Fix.** They ask too, and otherwise stay in memory, as they did on a full disk.

**Test.** Only its finder's script, which mounts a small disk.
