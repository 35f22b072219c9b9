# One zone held every copy of a will

Subject: Actors and resources

**Found** by a model's review. Deputies went by age alone, so the loss of one zone could take the owner, both deputies and the instance.

**Fix.** The oldest node of any other zone is a deputy too. It is the heir if the owner's whole zone is lost.

**Test.** `a_will_is_kept_outside_its_owners_zone`, in the simulation. No real zone was cut.
