# A failed attempt's launch outdid the twin

Subject: Adoption and second copies

**Found by** the simulation (seeds 1300114137 and 1300132317), and traced by a model. A second copy ran beside a paused task whose arguments held a random number.

**Cause.** A launch is no twin of an orphan if another launch has lacked fewer of the orphan's values. A retry's launch came closer by chance, and then its parent raised.
The next attempt's launch, which was the twin, was compared with that one and let run.

**Fix.** Only launches that still count are compared, and every failure begins the comparison anew.

**Cost.** After a failure, a sibling may wait for a resume that it would have been spared.

**Test.** `a_closer_launch_whose_parent_has_raised_lets_no_twin_run`, in the session's engine tests.
