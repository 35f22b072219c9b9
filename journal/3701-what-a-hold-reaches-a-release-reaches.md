# What a hold reaches, a release reaches

Subject: Holds, timeouts and races

**Found by** a model tester, in two scripts.

**How it showed.** A shared actor waited for a task that a pause held up through a polling loop, a queue, a retry's twin, a job that was submitted again, or a job's retry. Its other callers hung until the resume.
And timeouts fired behind a loop that polled a paused ref: a caller's of a private actor, a queue's, and that of a task which needed the loop's GPU.

**Cause.** Each kind of wait had been given its hold separately, and its way back for a release separately again, or not at all. A polling loop set its own clock back, and told nobody that it was waiting.

## The rule

Whatever waits for something that is held goes at its pace, and that pace names an attempt nearer to its cause. A release goes straight to that attempt, so it needs to know nothing of the wait between.
The name was there already, in the `Trail` that finds rings. The release's own code for resources and for actors' makers is gone.

Three holds begin where no attempt is paused, and each now keeps where its pause is: a twin has it from the session, a twin job asks its guard's session, and a job's retry has the peer that answered "paused".
A loop that polls a paused result tells others that its result is paused. Its own clock still goes turn by turn, and its next report corrects its readers, as after a step.

| option | verdict |
|---|---|
| A way back for each of the five waits | That is how the holes came about |
| Every hold carries its first cause, and a release goes there in one hop | Not built. Each of a thousand resumes would then change the word for every waiter downstream, where the trail's name changes for one hop |
| **Jump along the trail** | Chosen. A release of a chain of n waits takes about log n jumps, and holds carry nothing new |

## Busy machines

The word of a queue's holder, or of an actor's maker, was repeated every 100 ms and lapsed after 3 s. By the code, a machine that stalled for that long and was not evicted let a `Queue.get` time out in a pause.
I could not show that: a test that froze the holder's node for 8 s passed before the change too, and is dropped.
It now lapses after 20 s, which is longer than a channel lasts in silence, or when that machine is evicted. Its end goes to the node that was last told, as the way to a queue is forgotten with its last handle.
The cost is that a timeout stays stopped for up to 20 s if that end is lost with a channel.

Production that waits for paused work's memory now has its timeouts held, as it had for a GPU.

**Not ended.** A timer still fires if the hold has yet to reach its node, as the result could not have come sooner either. A child that polls for its paused *parent* loses that word after a second's silence.

**Tests.** `test_a_release_follows_any_kind_of_wait`, `test_a_loop_that_polls_a_paused_task_holds_what_waits_for_it`.
In the simulation, `whatever_waits_for_a_paused_holder_is_held_or_releases_it` has 1,000 seeds with actors, a scarce resource and a fault after the session's end. At rest every pending marked result must be held, and no unmarked one be pending.
Its first version passed for nothing, as no node had the resource; its count of held tasks showed that. It has no queues, polls, memory or slow loading.
