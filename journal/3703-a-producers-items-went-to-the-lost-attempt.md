# A producer's items went to the lost attempt

Subject: Adoption and second copies

**Found by** a model tester.

**How it showed.** A parent launched a producer, and added up what that put in a queue. It crashed after taking two items, while the producer was paused. Its retry adopted the producer, and gave 100 for 111.

**Cause.** [3700](3700-adopting-only-what-is-known-to-be-harmless.md) asks what the retry has done before its launch. Here it had done nothing yet. It was the lost attempt that had used up the producer's work.

**Fix.** Each debugged attempt tells the session of its own deeds that change something. An orphan is not adopted if replaced work outside it has dealt with another process, as the orphan has too, or has changed a file that the orphan has used.
So a task that writes to a database beside siblings that do is now never adopted, where that had depended on which of the retry's launches came first.

**Cost.** One message for a debugged attempt's first such deed, and one for each file that it changes. The session remembers the latest 4,096 such attempts.

**Not ended.** What the lost attempt did before an attach or a catch is not known. Counting that as anything would end the adoption of every caught task that appends to a file.

**Test.** `test_a_producer_whose_items_the_lost_attempt_took_runs_again`.
