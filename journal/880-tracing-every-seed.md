# Tracing every seed

Subject: The simulation and fuzzing

At 0.5.0, 22 of 1,320,000 seeds broke a rule, and [most were not traced](611-what-the-seeds-still-find.md). The aim was 1,300,000 fresh seeds with no second copy, false timeout or wrong landing. A model did the tracing.

**The aim was missed.** The old seeds are traced, but the last count has 8 failures in 618,000, and one is a second copy. That is 13 in a million against 17, which is no clear gain.

## Which change mends which seed

A fix can hide a seed merely by changing its messages. So a scratch build had a switch for each of the first 14 fixes and 8 changes to the oracle. Each known seed was run with none, with all, with one left out and with one alone. Seven seeds passed under either of two or more changes, or under none in particular, so a passing seed proves little. Each fix has a scene or an engine test. All but the one for an error's text were seen to fail with the fixes taken out.

| cause | seeds |
|---|---|
| A silent node hid the retry of a parentless task. The stop is now refused | 200008131, 500280412, 600688507, 1400040749 |
| An attempt that had not begun was kept as an orphan | 1500056780, 1640029903 |
| An attach to a saved job whose result was not yet stored | 400094594 |
| A sweep marked leftovers beside another session's tasks | 1300003243 |
| A job that a parentless task submitted had no guard | 1500080328 |
| An adopter's ancestors were not looked at as orphans | 600146326 |
| An ancestor was retried after a catch had unmarked it | 1100279483 |
| A task was adopted while its twin was above a stop | 1640027253 |
| Word of an adoption came after the adopter's failure | 1200039498, 1661004594 |
| A parent's result overtook its paused child's hold | 200066757, 400017461, 600210212, 600280245, 600595168, 600816947, 1100092990 |
| A hold missed the adopter's ancestors, or stopped at a lost parent | 710138990, 710151199, 710090555, 710128514, 710051349 |
| The wait for a session's word was charged to the task | 700061296, 600316169 |
| A task kept its slot in `submit` with no leader | 400129897 |
| An argument's work was counted twice | 5500111441 |
| A cancelled future left the clock set back | 5600006055 |
| An adoption did not renew parentless tasks, and renewed local ones late | 1500298182, 762012132 |
| The first of two reports of one pause resumed it | 1300023089, 500025880 |
| A step hid a shown stop, whose loss was then not reported | 1500117080 |
| A guard was sent again under the wrong id | 1500196687 |
| A debugged launch adopted a passive task | 300027705 |
| A cancellation moved a thread on an evicted node | 720012935 |
| An error blamed a healthy client for a replaced task | 1640019065 |

## Holds above a parent that has ended

The parent now names its held descendants ahead of its result, which closes the gap with no round trip. That was not enough. Once the oracle followed adoptions, 10 of 240,000 seeds had an ancestor's timeout running. Five were traced: the hold went to the ancestors that the task was launched with, or had no way past a lost parent.

Sending the adopter's ancestors down the tree was not built, as it would not cover the lost parent. The session knows each stop's present ancestors, so it names them in its `Config`, only after a failure or an adoption. All ten seeds then passed.

## Where the oracle was wrong

It did not know of adoptions, of the waits of guards and leftovers, of a cancelled child whose channel was lost, or that a stop is refused for a silent node. It also ignored faults between the time at which a late task would have begun and its real start. Two excuses for delays behind a `submit` are gone.

Two guesses were wrong. That the slot in `submit` explained 1500165471 was only drift: the seed came back, and its cause is 24.7 s with no leader. And the first fix for attempts that had not begun forgot those that were offered to a worker.

## What is open

| cause | seeds | why |
|---|---|---|
| A retry's launch that may lead to a pause has its timers stopped, and turns out to be another call | 740065268, 741034317, 742055260, 760009068 | Nothing tells the two apart, and the other mistake is a false timeout |
| A `follow` has two arbiters once one of two results is stored | 720220606 | The session shows one landing and resumes the other reader. No fix was tried |
| A wait runs for a round trip when a lost ref is borrowed again | 1661023256 | No fix was tried |
| The generated program is slower than its own timeouts | 5000044834, 5500030337, 1200023563 | The generator was left as it is |
| A step in replaced work fails rightly, but says that a ref's owner has gone | 1662010464, and 774012295 by its text | It has no test |
| A job timed out after 28.7 s with no leader, probably rightly | 1661007455 | Traced only that far, with no test |

The first four have tests that expect them. The last count also found these, which were [traced later](885-the-last-nine-seeds.md):

| seed | rule | what is known |
|---|---|---|
| 1671003765 | second copy | An attach to a dead client's job, with no leader. The copy started 0.13 s after the leader came back |
| 5672011192 | a false timeout | No stop was shown, so it may be a slow program |
| 1672013359 | a wait's timer ran in a pause | |
| 772071734, 1671011037, 5671002353 | a late result met its deadline | |
| 773026384 | race | |
