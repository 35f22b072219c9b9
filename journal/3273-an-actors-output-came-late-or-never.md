# An actor's output came late or never

Subject: Actors and resources

**Found** by model testers. A detached actor's printing and records reached no client. Those of an actor that a task had made came after the answers.

**Cause.** Output went by the actor's owner, and answers do not. A detached actor's job names its owner, a node, so nobody listened.

**Fix.** The output of a call by the maker's own client takes that call's path. All else goes by the owner, which gives a detached actor's to its maker while that is connected. A record names the maker's handlers, so another client could not place it.

**Left.** Another client does not get what its calls print.

**Test.** `test_an_actors_records_come_before_its_answers`.
