# A returned call was lost if its actor shared the task's node

Subject: Actors and resources

**Found** by a model tester. A task returned `desk.book.remote()`, and the node of both was killed. The actor restarted, but the ref raised `ObjectLostError` in spite of `max_task_retries`.

**Cause.** The actor's node keeps such a call's answer in case its owner is lost, and here they were one.

**Fix.** A returned call with retries then gets [a standby](3651-a-standby-for-an-actors-refs.md), which sends it again.

**Test.** `test_a_returned_call_is_sent_again_if_its_task_and_its_actor_shared_a_node`.

**My first version** took any node, and failed 4 of 16 runs under load. The likely cause is that the node was killed while it still dialled its standby. It now takes the client's gateway if it can, and 40 of 40 passed, with a test that waits for a call over that link. A kill within that moment still loses the ref.
