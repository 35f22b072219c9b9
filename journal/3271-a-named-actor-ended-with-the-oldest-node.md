# A named actor ended with the oldest node

Subject: Actors and resources

**Found** by a model tester. Only a second client had the handle, and the oldest node was killed.

**Cause.** That node had lent the handle in its own name. The owner wrote the loan off before the holder found it again.

**Fix.** A named actor whose last loan is lost with a node is kept for 10 s, in which its holders seek it. A client cannot borrow from another, so it cannot go to the owner beforehand.

**Test.** Only its finder's script, as the race is not certain.
