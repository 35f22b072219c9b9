# A retry's sleep was as long as its way back to a pause

Subject: Holds, timeouts and races

**Found by** a model, which put delays into tests that had failed on a busy host (load average 90 to 220 on 32 cores, dev build).

**Symptom.** A retry spent 4 s on its way back to a paused descendant. After the resume its `time.sleep(0.5)` took 4.45 s, so its caller could time out.

**Cause.** The end of a replay sets the attempt's clock back. A worker's clock cannot go back, so it stood still for as long, while the runtime's ran on.

**Fix.** The worker is not told of that setback, as it is not of the time before its code began. The cost is that a retry's own readings keep the time of the replay for good.
Leaving out every setback was not tried: one that comes from a late result must put timeouts off.

**Test.** `test_a_retrys_sleep_is_not_put_off_by_its_way_back_to_a_pause`.

## Wrong guesses

`test_a_retry_is_lost_while_its_launch_waits_for_a_twin` timed out once, on Python 3.14, and that is not explained. It is unchanged.

- A cold start is not charged to its 3 s. It passes with 4 s of imports in each worker, with workers frozen for 3.5 s at each kill, and with nodes frozen for 2 s.
- Its pid file can be read empty only once the third attempt has begun, which is what that read waits for.
- The long sleep is not shown to be the cause. That test sleeps in a loop, which is not put off.

## Tests that measured the host

| test | what it counted | figures |
|---|---|---|
| A dead debugger's catch | Two cold workers | Six calls took 3.0 to 4.0 s, and 0.02 to 0.07 s on warm nodes |
| Untidy waits, with a detach | A production worker's start, which counts with no debugger too | 2.5 s of imports fail it each time. Warming by the client's own calls did not help: the readers took other workers. Warming through `caller` does |
| Giving up many awaits | Waits for a core | 2.9 to 8.0 s by the wall, and 3.2 to 3.8 s of CPU |
