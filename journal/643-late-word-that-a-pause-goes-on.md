# Late word that a pause goes on lost a race

Subject: Holds, timeouts and races

**Found by** the simulation (seed 400067565), and traced by a model. A task of 20 ms was paused, and lost to one of 1 s.

**Cause.** A `follow` made its node report the pause again, and a cut link held that report for 1.5 s. The owner dates a result by the report's arrival less its lag, so the delay was charged to a task that had not moved.
The next report put it right, but the `wait` had been answered.

**Fix.** If two reports in a row say that an attempt is paused at the same age, the second does not move its result's time forward.

**Left.** A delayed report of a step's landing is still charged until the next one, as its age differs.

**Test.** The scene `late_word_that_a_pause_goes_on_is_not_charged_to_the_paused_task`.
