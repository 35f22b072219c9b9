# A pin holds while its node serves

Subject: Scheduling, retries and cancelling

## The bugs

A model's review of a failure in CI ([3150](3150-bursts-take-turns.md)) found that `node=` was dropped in silence, even while that node served.

- A name that was lost counted as "any node" at once. A gateway that heard of the node's return 0.24 s late moved five tasks of five.
- The owner's backlog never read the pin again. Of 310 tasks that started over 3 s after the node was back, 206 ran elsewhere.
- Nothing said so, and `NodeAffinitySchedulingStrategy(soft=False)` moved too, where Ray raises.

## The rule

It is all in `runtime/src/owner/pins.rs`.

- The first new tasks wait 2 s for a lost name, as it does for an unknown one. A retry does not, as it was lost with that node.
- Then the pin lapses, and the owner tells the client, once until the node is back.
- When it is back, the backlog sends each pinned task there, and other nodes give back those that they have queued.
- `soft=False` never lapses. It raises 2 s after the loss, waits for a node that is only out of reach, and is put off by a draining one until that has left. A saved job's refusal is stored for good, so it waits five minutes. Stored format 10 keeps the flag.

## What was tried

At first every task waited its own 2 s for as long as the node was down. A service with `deadline=1` and a pin to a dead machine would then have failed every request, where it used to work. So I let only the tasks before the first lapse wait, and that was wrong too. A model tester showed that such a task misses its deadline before its wait is over, so the pin never lapsed, and 8 of 8 requests failed. The 2 s now count from the first task that waits, and a task with under 10 s left of a deadline does not wait at all.

The wait broke "a pause decides no race" in 2 of the simulation's 4,400 seeds. In both, the faster racer named an evicted node, and the wait lost it the race. One of them had no debugger in that job at all. The rule already excused a race that a fault of the racer's own hosts decides, and a lost node that it names now counts as 2 s of such a fault. (I first excused any lateness, which a model's review found too loose.) That holds only from the eviction until a second after the node's next life begins.

A plain task pays one test of `options.node` as it is placed, and one as it is sent.

The tests are in `sim/src/scenes/lapses.rs` and `tests/runtime/test_task_pins.py`.
