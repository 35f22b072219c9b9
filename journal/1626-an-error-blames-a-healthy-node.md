# An error blames a healthy node

Subject: Adoption and second copies

**Found by** seed 1830167616 of [1032](1032-a-count-after-the-new-features.md). A stop was rightly refused for a dead node, but the error named a healthy one.

**Cause.** It named the first node that owed an answer, and each new order of guards makes all of them owe one.

**Fix.** It names the one that has owed an answer longest.

**Test.** `its_refusal_names_the_node_that_has_been_silent_longest`, in crates/session.
