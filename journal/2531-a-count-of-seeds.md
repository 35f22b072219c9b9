# A count of seeds, beside 0.6.0

Subject: Adoption and second copies

Model-made: a model traced these from their replays. A seed names a run only at one commit.

**7 of 100,000 fresh seeds broke a rule at e6ce7673, and 7 of the same 100,000 at 0.6.0 (d0c4e142).**
So the 3 of [1924](1924-a-count-of-seeds.md) was a low draw or an earlier build's, and this count shows no rise. Counts so small cannot rule one out.

| 20,000 from | 0.6.0 | e6ce7673 |
|---|---|---|
| 41,000,000 | 3 | 3 |
| 1,041,000,000 | 3 | 3 |
| 4,041,000,000 | 0 | 0 |
| 5,041,000,000 | 0 | 0 |
| 10,041,000,000 | 1 | 1 |

Only 41016584 breaks on both. The other six below have the same plans on 0.6.0 and pass, but their timing differs, so that does not date a cause.
0.6.0's other six were not traced: 41008702, 41019743, 1041000124 (a copy moved), 1041002303, 1041002327 and 10041002319.

## The seven

| seed | cause | whose | in the README | new since 0.6.0 |
|---|---|---|---|---|
| 1041016218, a duplicate | A retry's twin began while the original was resumed, which is allowed. A second retry adopted the original, and an old `follow` stopped it. The twin stood still before that stop was shown | The oracle: `replaces` counts from a task's first stop, though it was resumed since | No | That rule is unchanged |
| 41007469, a silent pass | A stop waited for a sweep while the debugger was cut off, and was reported lost with its machine. It was then let go. `give_back` says nothing for a lost stop, so no event says that it ran on | The product | No | No: `give_back` is unchanged |
| 10041011877, a copy moved | Two `follow`s landed in two copies of a keyless job. The engineer resumed one, and the other was shown 37 ms later. The first moved on. Why it was not stilled again is not traced | Probably the product | Only as copies that are not traced | Not traced |
| 41016584, a race | A task's 1 s of work fell inside a freeze, and its age came out as -2 ms. A retry adopted it, and it beat a task of 20 ms | The product | Yes: the adopted task and the stall | No: it breaks there too |
| 41011443, an ancestor's timeout | The worker of a paused task's adopter died. Only the hold of the adopter's coming retry kept the ancestor stopped, and a cancel ended that | The product | Nearly: the row has a lost machine or connection, and no dead worker | Not traced. 0.6.0 breaks this rule in 41019743 |
| 1041003578, a wait timed out | A task was adopted after 25 s with no leader. After its pause it read a saved job that had probably been stored only then, and ran out of its 24 s. Its adopter, which began after the outage, was charged those 24 s | Probably both: `adopted_start` would excuse it, but looks only at the script's latest run | No | Not traced |
| 1041018998, a late timeout | The debugger was killed, and a lost channel then made a client's retry wait for it. The client's `get` of 200 ms had not fired 1 s after it found the debugger silent, at 15 s. A lease lasts longer | Probably the oracle, which allows nothing for the lease. The replay ends before that runs out | No | The lease is unchanged |

For 41007469, this should give the event. It was not built or run.

```diff
--- a/crates/session/src/engine/stops/admission.rs
-        if self.stops.lost.contains_key(&key) {
+        if stop.step.is_some() && self.stops.lost.contains_key(&key) {
             return;
         }
         match stop.step {
```

## A false report, which no rule checks

Two replays (41011443, 1041016218) showed a bug that **is new since 0.6.0**, from 8bbffe18. It needs no fault.
A parent raises, and its retry adopts the paused child. The client then prints that the child "needs a ref that was lost with its owner", and a failure is recorded.
The adoption ends the old launch with `Failure::Lost`, which `note_lost` takes for an unread child's lost input.

```diff
--- a/crates/runtime/src/owner/tasks.rs
+        // A retry above has taken its place, so nothing is lost that must be reported.
+        Verdict::Failed(Failure::Lost, why) => {
+            if let Some(parent) = rt.owner.tasks.get_mut(&task).and_then(|owned| owned.unread_by.take()) {
+                executor::note_unread_ended(rt, parent);
+            }
+            fail(rt, task, Outcome::Failed(Failure::Lost, why))
+        }
         Verdict::Failed(failure, why) => fail(rt, task, Outcome::Failed(failure, why)),
```

With this, both replays still adopt and print nothing. The first two ranges break 5 seeds, all among the six above; 41011443 passes, probably by drift. No other test was run.
That fix is in, and `test_an_adopted_task_is_not_reported_as_lost` fails without it.
