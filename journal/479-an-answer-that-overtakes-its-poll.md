# An answer that overtakes its poll

Subject: The marker, steps and `follow`

**Found by** CI on a loaded machine, once: in `test_polling_finds_a_result[finished-new]`, a poll found the result and the next, on a new `Job`, timed out.

**Cause.** `result(timeout=0)` opens the job, and then asks for the value. A client keeps the answer for a minute only if a wait for it
has timed out, or it would hold every result that it reads. If the thread is slow between the two steps, the answer comes first. That poll then succeeds, and nothing is kept.
Of 2,000 finished jobs, each polled four times on new handles, 1,999 gave miss, hit, hit, hit, and one gave hit, miss, hit, hit. A loop that polls ends either way.

| option | verdict |
|---|---|
| Keep a result after any poll | Not built. The runtime hears the timeout only after it has taken the answer, and a poll that has its value needs no second. |
| Drop the test's last assertion | It is what shows that a result outlives its handle. |
| Have the test poll until one misses, and then assert as before | **Taken.** The manual now says that it is a poll that times out which leaves a fetch. |

The test was wrong: it took for granted that the first poll misses.

**Review,** by a model that did not write the change. Both old assertions stand, and the new loop also checks each early answer. A poll that never finds its result, or a kept result that the first read uses up, still fails.
It is looser in one sequence, a hit and then a miss on a new `Job`, which 0.4.0's manual ruled out if read to the letter. So that sentence is a little narrower now, though no answer is wrong and no loop fails to end.
Six clients on two cores polled 18,000 finished jobs five times each: two gave that sequence, and none missed twice. 0.4.0 gave it once in 9,000.
