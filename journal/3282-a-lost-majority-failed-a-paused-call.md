# A lost majority failed a paused call

Subject: Actors and resources

**Found** by a model tester. After 15 s with no lease a paused method's call was failed, or sent again and so run twice.

**Cause.** The mailbox failed its calls without asking whether the instance was paused. It now counts that time only while it is not.

**Test.** Only its finder's script, which takes half a minute.
