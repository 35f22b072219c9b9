# A client's value with a ref inside failed other tasks

Subject: Memory

**Found by** a model that tested da515c39 from outside. A node had no room for a `put` of 300 MiB. A small task beside its reader was "lost with machine" until it had no retries.

**Cause.** A client sent such a value as one message, and a message that cannot be stored ends its channel. [1062](1062-polls-and-values-with-no-room.md) had mended that between nodes only.

**Fix.** Nodes take pieces from clients too. They already did for arguments.

**Test.** `test_a_clients_value_with_a_ref_inside_and_no_room_fails_only_its_reader`.
