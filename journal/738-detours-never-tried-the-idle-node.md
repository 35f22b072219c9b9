# Detours never tried the idle node

Subject: Memory

**Found by** a model, from outside, as a regression. A production task went to and fro between a paused task's node and a full one, beside an idle third.

**Cause.** It forgot a failed detour, and chose the first neighbour with no pressure. After 2 s that was the same one.

**Fix.** It remembers the nodes that gave it back, and tries the one that did so longest ago.

**Test.** `test_detours_go_to_each_node_in_turn`.
