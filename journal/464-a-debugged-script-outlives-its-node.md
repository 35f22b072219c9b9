# A debugged script waits for ever when its embedded node dies

Subject: Front ends and debugged scripts

**Found** by a tester who read the change of journal 420 (model-made). It was new, and never released.

**How it showed.** The node that a script's `init` had started was killed. Alone, `get` raises `ConnectionError` after a minute. Under `hopstep debug` it was still waiting after 100 s.

**Cause.** The debugger's own node keeps the client connected, so the retry waited for a node to come back.

**Fix.** A thread looks at the script's node each second, and fails the open waits once it has ended. That is sooner than undebugged, where the client cannot know that nothing will come back.

**Test.** `test_a_wait_ends_when_the_scripts_embedded_node_is_killed`.
