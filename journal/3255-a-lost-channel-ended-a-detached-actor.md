# A lost channel ended a detached actor

Subject: Actors and resources

**Found** by a model tester. Two of three nodes were down for 22 s, and a detached actor on the third died.

**Cause.** An instance outlived its owner's eviction, but with no majority the channel ends first.

**Fix.** A running instance outlives the channel. Its owner claims it again, as an heir would, where it used to retry. The instance answers nobody until that claim, because a `kill` may have been lost with the channel. It tells the owner that it is in doubt, and an owner that has forgotten it says to stop.

**Test.** `a_detached_one_outlives_its_channel_and_answers_once_it_is_claimed`. The actors' simulation cuts channels too.
