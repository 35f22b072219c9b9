# A dead debugger's catch held every call of its function

Subject: Attach, catch and a session's life

**Found by** a model, testing 0.4.0 from outside. A debugger that had set `catch(count=1)` was killed. Every matching call then waited 2 s, until the session expired 17 s later.

**Cause.** A node that got no answer let that one attempt go, and offered the next.

**Fix.** It suspends the session's catches, and tells the other nodes to. Each asks the session for a word, and any word resumes them. So a session that is only cut off from one node misses a round trip's worth of matches on the others.

The first try suspended them on that node alone. Three calls were held on three nodes, as a client moves away from a node that seems slow.

**Left.** Matches that come within the first 2 s are each held for that long.

**Test.** `test_a_dead_debuggers_catch_holds_only_its_first_match` in `tests/debugger/test_catch_bounds.py` fails on 0.4.0.
