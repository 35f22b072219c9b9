# A wide retry hung the session

Subject: Adoption and second copies

**Found by** a model tester.

**How it showed.** The parent of 40,000 children was lost, with 800 of them paused. The session answered nobody for 20 s, and had adopted none after 35 s, so at the detach 798 ran again.

**Cause.** Each launch was compared with each stop three times over, and each comparison built a chain of attempts and searched four digests.

**Fix.** Nearly every launch repeats a known sibling of nearly every stop. That is now tested first, with one lookup for each parent and a few comparisons for each stop. The cost is still launches times stops.

**Test.** `a_wide_retry_looks_closely_only_at_the_stops_that_it_may_repeat`.
