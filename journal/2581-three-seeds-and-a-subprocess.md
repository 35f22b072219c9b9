# Three seeds, and a copy's subprocess

Subject: Adoption and second copies

A model traced these. [2531](2531-a-count-of-seeds.md) found the seeds. The first two still broke their rules at c660cc3e, and pass with these changes alone.

| case | cause | change |
|---|---|---|
| 41007469, a silent pass | A stop that had been reported lost was let go with no event | The event is given. Only a step, which has already failed, says nothing more |
| 10041011877, a copy moved | Two twins had stops, and only one was shown. The engineer resumed it, which clears it to run beside every pause that its node knows. That included the other, which was shown 37 ms later | The session first names the pauses that it has yet to show, and those are not cleared |
| 41011443, an ancestor's timeout | The session named a stop's ancestors only after an adoption, or while a launch waited for the stop. A cancel ended that launch | It names them whenever any task in the stop's ancestry has failed or is cancelled, or its machine is evicted |
| A copy that had started a command | Its own thread parked, so the stop was shown, and the command worked on | A process with a child counts as restless |

41011443 had already drifted and passed, so only a test of the session's engine shows that change. The same rule ends the known cases of an ended parent whose machine is lost,
and of a cancelled one whose connection is.

For the twins, the node could have cleared only the pauses that a guard calls shown. But a guard's next version waits for the answers to the last, so an engineer's resume could have overtaken it and not taken effect.

A child that has exited and is not reaped counts too, as does `multiprocessing`'s resource tracker. That costs a stop, with an event, and never shows one wrongly.

## The four scripts, judged again

[2476](2476-the-debuggers-old-leads.md) stands, and nothing was changed for them.

- **An adopted task's id** differs from its new ref's. To treat a read of `current().task_id` as a look would run every task twice that logs its own id.
- **A retried dispatcher's next job** is held. It is a real miss, and listed. Its messages are those of a twin.
- **A `follow` after an attach** is right: the attach gives the queued reader one of the session's slots, and it reads.
- **A paused task's `memory=`** may be in use, so lending it on a lone node could end production's task or the paused one.

The caller that timed out after a cut ([1220](1220-five-hundred-machines.md)) was not tried again.
