# A step came to a stop that was not yet shown

Subject: The marker, steps and `follow`

**Found by** the simulation (seed 1300119073, among others), and traced by a model. The step landed with the reason `pause`, and could do so on a later line.

**Cause.** The session holds some stops back until the nodes have confirmed a guard or an attach. It took such a stop for one that was about to move, and asked for a new pause, again and again. Once the stop was shown, a resume could overtake the last request.

**Fix.** The session keeps the landing until the stop is shown or given back, and lands it in the same turn.

**Left.** A step that comes to a pause which the session has just let go still lands later (1300023089).

**Test.** `a_step_that_comes_to_it_before_it_is_shown_lands_there`, in the session's engine tests.
