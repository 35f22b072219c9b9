# Every entry, by subject

`make journal` writes this page from the entries, so do not edit it.
[The front page](README.md) has the decisions that are current.
The numbers have gaps, and are not in order of time. A title that ends in "(open)" is of a bug
that was open when it was written: the [known issues](../docs/known-issues.md) say what still is.

| subject | entries |
|---|---|
| [The marker, steps and `follow`](#the-marker-steps-and-follow) | 50 |
| [Attach, catch and a session's life](#attach-catch-and-a-sessions-life) | 34 |
| [Holds, timeouts and races](#holds-timeouts-and-races) | 88 |
| [Adoption and second copies](#adoption-and-second-copies) | 77 |
| [The tracer and breakpoints](#the-tracer-and-breakpoints) | 32 |
| [Looking at values](#looking-at-values) | 23 |
| [Records and copies](#records-and-copies) | 18 |
| [Front ends and debugged scripts](#front-ends-and-debugged-scripts) | 31 |
| [Scheduling, retries and cancelling](#scheduling-retries-and-cancelling) | 84 |
| [Actors and resources](#actors-and-resources) | 57 |
| [Refs and large values](#refs-and-large-values) | 57 |
| [Workers and their processes](#workers-and-their-processes) | 44 |
| [Memory](#memory) | 41 |
| [Pickles, errors and a script's values](#pickles-errors-and-a-scripts-values) | 45 |
| [Code, files and packages](#code-files-and-packages) | 148 |
| [Module state](#module-state) | 136 |
| [Links and clients](#links-and-clients) | 17 |
| [Membership and draining](#membership-and-draining) | 23 |
| [Saved jobs and their store](#saved-jobs-and-their-store) | 45 |
| [Restarts, backups and recovery](#restarts-backups-and-recovery) | 87 |
| [Operating and security](#operating-and-security) | 56 |
| [Speed and its measurement](#speed-and-its-measurement) | 43 |
| [Scale](#scale) | 46 |
| [The simulation and fuzzing](#the-simulation-and-fuzzing) | 22 |
| [Checks from outside, and users' trials](#checks-from-outside-and-users-trials) | 49 |
| [Tests and their reviews](#tests-and-their-reviews) | 34 |
| [The code's structure, and its reviews](#the-codes-structure-and-its-reviews) | 15 |

## The marker, steps and `follow`

- 01 [How debug context travels](01-the-marker.md)
- 06 [Tasks that outlive their parents](06-tasks-that-outlive-their-parents.md)
- 07 [A step goes first](07-a-step-goes-first.md)
- 08 [A `wait` before an attach is not a read](08-a-wait-is-not-a-read.md)
- 31 [A stop is a record, and the thread only parks](31-a-stop-is-a-record.md)
- 35 [The session has one way to wait](35-one-way-to-wait.md)
- 36 [`StillWaiting` asks before it vouches](36-still-waiting.md)
- 37 [What the first end-to-end debugger tests found](37-first-integration.md)
- 94 [An order to move runs out](94-orders-that-run-out.md)
- 98 [A worker before the step](98-a-worker-before-the-step.md)
- 99 [The crossings in a step](99-crossings-in-a-step.md)
- 107 [What a step needs](107-what-a-step-needs.md)
- 116 [News that comes late](116-late-news.md)
- 136 [Following a result through the store](136-following-through-the-store.md)
- 137 [Set-up in a freeze](137-set-up-in-a-freeze.md)
- 201 [No step goes first](201-no-step-goes-first.md)
- 211 [Three ways past the arbiter](211-first-readers.md)
- 250 [A large marked job, and the node's thread](250-a-large-marked-job.md)
- 251 [A marked chain's memory](251-a-marked-chain.md)
- 395 [`into` and `follow` stopped other users' tasks](395-steps-passed-the-role-check.md)
- 419 [A step landed in a task whose copy had run](419-a-leftovers-copy-of-a-stops-parent.md)
- 431 [`into` landed in a child that its line did not launch](431-into-and-suspended-frames.md)
- 435 [Step Into Target entered another function](435-step-into-target.md)
- 436 [A step stopped at a hit that was not due](436-a-hit-that-is-not-due.md)
- 437 [`into` and `catch` never landed behind some decorators](437-a-function-behind-its-decorator.md)
- 439 [`finish` in a coroutine landed in a sibling](439-finish-in-a-coroutine.md)
- 446 [A step says that a running task has finished, because another branch was retried](446-a-step-fails-for-a-task-in-another-branch.md)
- 447 [A step fails because a node with no part in the job stalls](447-a-step-fails-for-a-stall-elsewhere.md)
- 448 [`follow` passes a first reader on a node that has just joined](448-follow-misses-a-reader-on-a-new-node.md)
- 449 [A step out goes with the result that is saved, and leaves the others](449-a-step-out-leaves-its-other-results.md)
- 450 [After an attach, `follow` says that a queued reader has read the result](450-follow-says-that-a-queued-reader-has-read.md)
- 451 [`into` fails if a `follow` is waiting for the same child](451-into-fails-beside-a-follow.md)
- 452 [`follow` in a caught saved job gives up before its submitter asks](452-follow-gives-up-on-a-jobs-submitter.md)
- 453 [A step in a frozen worker waits with no error](453-a-step-in-a-frozen-worker.md)
- 457 [A step out of a coroutine skips its caller, or never lands](457-a-step-out-of-a-coroutine-lands-wrongly.md)
- 458 [`into` misses a launch that an async generator's line makes](458-into-misses-a-launch-in-an-async-generator.md)
- 465 [A step out of a coroutine skips the async generator that awaits it](465-a-step-out-skips-an-async-generator.md)
- 479 [An answer that overtakes its poll](479-an-answer-that-overtakes-its-poll.md)
- 608 [A second step stopped work that had just been let go](608-two-steps-at-a-stale-pause.md)
- 614 [A step's error named only the healthy end of a lost connection](614-a-step-blamed-the-healthy-end.md)
- 644 [A step came to a stop that was not yet shown](644-a-step-to-a-stop-that-was-not-yet-shown.md)
- 673 [A step marked a backup](673-a-step-marked-a-backup.md)
- 1184 [A step that landed in a finder](1184-a-step-that-landed-in-a-finder.md)
- 1230 [Why marked tasks started late](1230-why-marked-tasks-started-late.md)
- 3090 [The debugger's fine rules](3090-the-debuggers-fine-rules.md)
- 3307 [A reader's claim came too early, or took too long](3307-a-readers-claim-came-at-the-wrong-time.md)
- 3750 [Each call of an actor has its own step](3750-each-call-has-its-own-step.md)
- 3752 [`into` an actor whose constructor does not run](3752-into-an-actor-with-no-constructor.md)
- 3753 [`into` missed what a script's line had another thread launch](3753-into-missed-a-scripts-thread.md)
- 3756 [A `follow` had two arbiters, or none](3756-a-follow-had-two-arbiters.md)

## Attach, catch and a session's life

- 14 [Who may give up on a session](14-giving-up-on-a-session.md)
- 24 [Sessions take turns on debug workers](24-sessions-share-workers.md)
- 95 [`catch` and `attach` under faults](95-catch-and-attach-under-faults.md)
- 112 [When sessions leave](112-when-sessions-leave.md)
- 140 [A session's end is one fact](140-a-sessions-end-is-one-fact.md)
- 142 [An attach still walks down the tree](142-an-attach-still-walks.md)
- 158 [Catching the next task that raises](158-catching-a-failure.md)
- 263 [What unmarked work remembers](263-what-unmarked-work-remembers.md)
- 405 [A catch debugged the jobs that the rest of its job submitted](405-a-catch-debugged-submitted-jobs.md)
- 406 [A retry debugged the siblings of a caught task](406-a-retry-debugged-siblings.md)
- 407 [A dead debugger's catch held every call of its function](407-a-dead-debuggers-catch.md)
- 414 [A caught task's grandparent timed out](414-an-ancestor-beyond-an-ended-parent.md)
- 415 [An evicted node started a task whose retry had been caught](415-an-evicted-node-started-unmarked-work.md)
- 416 [A session that had expired vouched for an evicted node](416-a-session-on-an-island.md)
- 422 [Work was marked for a session of another cluster](422-marks-for-another-cluster.md)
- 640 [A second attach undid a failure](640-a-second-attach-undid-a-failure.md)
- 642 [An attach that had failed still stopped tasks](642-a-failed-attach-still-stopped-tasks.md)
- 945 [Catching by line and by result, with no tracing of production](945-catching-by-line-and-result.md)
- 946 [Snapshots: who runs the reprs](946-snapshots.md)
- 1500 [A catch that never matched timed production out](1500-a-catch-that-times-production-out.md)
- 1501 [A catch gave a call's values to the wrong parameters](1501-a-catchs-parameters.md)
- 2003 [A catch on a method](2003-a-catch-on-a-method.md)
- 2082 [A debugged task's worker outlived its client](2082-a-debugged-worker-outlived-its-client.md)
- 2110 [Debugging ended a worker's subprocesses (open)](2110-debugging-ended-a-workers-subprocesses.md)
- 2112 [A catch misses another session's tasks in silence](2112-a-catch-misses-another-sessions-tasks.md)
- 2472 [A debugged worker's subprocesses](2472-a-debugged-workers-subprocesses.md)
- 2681 [A slow call is found by its node, and looked at as it runs](2681-slow-calls.md)
- 2760 [A limit on pausing production](2760-a-limit-on-pausing-production.md)
- 2761 [What a stop has locked](2761-what-a-stop-has-locked.md)
- 2904 [A wait for the session is a pause](2904-a-wait-for-the-session-is-a-pause.md)
- 3154 [A catch in a wide job](3154-a-catch-in-a-wide-job.md)
- 3157 [Pauses beside a suspended debugger](3157-pauses-beside-a-suspended-debugger.md)
- 3305 [`hold=` stopped at the job's edge](3305-hold-stopped-at-the-jobs-edge.md)
- 3808 [An attach in slices](3808-an-attach-in-slices.md)

## Holds, timeouts and races

- 03 [Stopping the right timers](03-holds.md)
- 92 [What a race credits](92-credit-in-a-race.md)
- 93 [What else waits on a pause](93-what-else-waits-on-a-pause.md)
- 105 [A stall in a race](105-a-stall-in-a-race.md)
- 135 [A clock for each result](135-a-clock-for-each-result.md)
- 138 [A retry's clock](138-a-retrys-clock.md)
- 200 [What faults took](200-what-faults-took.md)
- 202 [Deadlines that a pause decided with no fault](202-deadlines-with-no-fault.md)
- 203 [Three false timeouts](203-three-false-timeouts.md)
- 205 [A hold with no gap](205-a-hold-with-no-gap.md)
- 390 [A parent's `threading` and uvloop timeouts fired in its child's pause](390-thread-timeouts-in-a-pause.md)
- 393 [On 3.11 a breakpoint that was never hit stretched timeouts](393-a-refund-in-proportion.md)
- 396 [A ring of waits spun a node, or stopped timeouts for ever](396-rings-of-holds.md)
- 397 [A pause timed out the caller of a parent that read its children one by one](397-sequential-gets.md)
- 400 [A pause timed out the caller of a saved job that returned refs](400-a-job-that-returns-refs.md)
- 401 [A pause let slow work meet its deadline](401-results-that-end-during-a-pause.md)
- 402 [Cancelling a future charged its task for the future's result](402-a-cancelled-future-moved-the-clock.md)
- 403 [A pause in a retry ended unrelated work](403-a-pause-ended-unrelated-work.md)
- 404 [A key that was used again had its new task killed at a breakpoint](404-a-key-used-again.md)
- 412 [A caller timed out while the task between it and a pause was retried](412-a-retry-between-a-caller-and-a-pause.md)
- 413 [An adoption forgave a child's own timeout](413-a-timeout-that-was-no-fault.md)
- 417 [A task that held a future was taken to be waiting for it](417-work-beside-a-future.md)
- 418 [A parent that worked beside its paused child outlasted its timeout](418-work-beside-a-paused-child.md)
- 429 [The tracer's own time was charged to the task's timeout](429-the-tracers-time.md)
- 538 [A uvloop that a task imported as it ran timed out in a pause](538-a-late-uvloop.md)
- 542 [Setting a marked task's clock swallowed its alarm](542-setting-a-clock-swallowed-an-alarm.md)
- 560 [A wait for a future let the next result meet its deadline](560-a-deadline-after-a-future.md)
- 561 [What a pause still decides](561-what-a-pause-still-decides.md)
- 562 [A saved job that changed owner in a pause missed its deadline](562-a-new-owners-count.md)
- 563 [A pause in a client's `get` let the next meet its deadline](563-a-clients-next-deadline.md)
- 564 [A `get` on a pool's thread let the next result meet its deadline](564-a-deadline-after-a-pools-get.md)
- 566 [Eight fixes that each broke another program](566-eight-fixes-that-broke-another-program.md)
- 567 [A pause timed out a parent that ran a task at each turn of its poll](567-a-poll-that-ran-a-task-at-each-turn.md)
- 605 [An adoption forgave a child's timeout in a wait, and charged one in a `submit`](605-a-timeout-in-a-wait.md)
- 606 [An adopted task whose ref had been dropped timed out](606-an-adoption-with-no-result.md)
- 607 [An adopted task was charged for waiting on a frozen client](607-a-wait-for-a-frozen-client.md)
- 610 [An adopted task is still charged for a stall of its machine](610-an-adopted-tasks-stall.md)
- 643 [Late word that a pause goes on lost a race](643-late-word-that-a-pause-goes-on.md)
- 647 [A pause on a module's event loop timed its waits out](647-a-pause-timed-out-a-modules-loop.md)
- 659 [A poll that gave up in a pause timed out the paused task's ancestor](659-a-poll-that-gave-up-was-charged.md)
- 670 [A marked task that hung in loading never timed out](670-a-marked-task-hung-in-loading.md)
- 736 [A step hid a pause from other jobs](736-a-step-hid-a-pause-from-other-jobs.md)
- 740 [An ended task's clock ran on](740-an-ended-tasks-clock-ran-on.md)
- 741 [`as_completed` leapt by an earlier pause](741-as-completed-leapt-by-an-earlier-pause.md)
- 742 [Three open bugs: idle nodes, a pool's race and a polled result](742-three-open-bugs.md)
- 750 [A pause times out the caller of a parent that polls (open)](750-the-caller-of-a-poll-was-charged.md)
- 855 [A clock below Python](855-a-clock-below-python.md)
- 856 [False timeouts that no clock in the worker mends](856-false-timeouts-at-one-remove.md)
- 1021 [Plain readings, and other threads in real time](1021-plain-readings.md)
- 1022 [What no design takes out of a pause](1022-what-no-design-takes-out-of-a-pause.md)
- 1113 [A retry's sleep was as long as its way back to a pause](1113-a-retrys-long-sleep.md)
- 1180 [An outage is counted as it passes, and jobs are compared where their lines part](1180-outages-in-open-waits-and-lines-that-part-above.md)
- 1590 [A stopwatch was negative after a pause](1590-a-stopwatch-was-negative.md)
- 1591 [A heartbeat stopped in a pause](1591-a-heartbeat-stopped-in-a-pause.md)
- 1592 [An alarm that was set in a pause rang](1592-an-alarm-rang-in-a-pause.md)
- 1593 [A deadline was not charged for other waits](1593-a-deadline-was-not-charged-for-other-waits.md)
- 1594 [An adoption began a deadline again](1594-an-adoption-began-a-deadline-again.md)
- 1595 [A retry adopted a late task](1595-a-retry-adopted-a-late-task.md)
- 1596 [A future's timeout counted from too early](1596-a-futures-timeout-counted-from-too-early.md)
- 1597 [A poll after a resume was charged for the pause](1597-a-poll-after-a-resume-was-charged.md)
- 1598 [A late argument did not date its task](1598-a-late-argument-did-not-date-its-task.md)
- 1599 [A client's await was charged for an earlier pause](1599-a-clients-await-was-charged-for-an-earlier-pause.md)
- 1600 [A catch left an ancestor's deadline running](1600-a-catch-left-an-ancestors-deadline-running.md)
- 1601 [A child polled for its paused parent](1601-a-child-polled-for-its-paused-parent.md)
- 1602 [A wait on a deadline that was put off timed out](1602-a-wait-on-a-put-off-deadline-timed-out.md)
- 1603 [A sleep beside a paused child was free](1603-a-sleep-beside-a-paused-child-was-free.md)
- 1604 [A heartbeat stopped in the awaiting loop](1604-a-heartbeat-stopped-in-the-awaiting-loop.md)
- 1605 [Two more polls gave up in a pause](1605-two-more-polls-gave-up.md)
- 1606 [The new clock rules broke deadlines](1606-the-new-clock-rules-broke-deadlines.md)
- 1802 [A late task returned its fallback after a pause](1802-a-late-task-returned-its-fallback.md)
- 1803 [A child's long timeout failed its paused parent](1803-a-childs-long-limit-failed-its-parent.md)
- 1804 [A watchdog was taken for a heartbeat](1804-a-watchdog-was-taken-for-a-heartbeat.md)
- 2470 [A result that waited for its reader](2470-a-result-that-waited-for-its-reader.md)
- 3130 [Six more seeds, traced](3130-six-more-seeds.md)
- 3151 [A wide wait beside a pause](3151-a-wide-wait-beside-a-pause.md)
- 3301 [A release stopped short of the pause, and a shared actor hung](3301-a-release-stopped-short-of-the-pause.md)
- 3302 [A next owner charged a waiting job the whole pause](3302-a-next-owner-charged-a-waiting-job-the-pause.md)
- 3306 [A pause stopped a shared actor's clock](3306-a-pause-stopped-a-shared-actors-clock.md)
- 3308 [Three more waits that no pause held](3308-three-more-waits-that-no-pause-held.md)
- 3310 [A waiter for a paused task's GPU spent its time elsewhere](3310-a-waiter-for-a-paused-gpu-spent-its-time-elsewhere.md)
- 3701 [What a hold reaches, a release reaches](3701-what-a-hold-reaches-a-release-reaches.md)
- 3702 [Production outranks an engineer's pause](3702-production-outranks-an-engineers-pause.md)
- 3704 [The last two unread seeds](3704-the-last-two-unread-seeds.md)
- 3705 [A child's timeout below a pause cannot be kept](3705-a-childs-timeout-below-a-pause.md)
- 3706 [A paused saved job did not hold its submitters' timeouts](3706-a-saved-job-and-its-submitters.md)
- 3751 [A threaded actor's call took no time during another's pause](3751-a-threaded-call-took-no-time.md)
- 3805 [A queue's holders hung its node](3805-a-queues-holders-hung-its-node.md)
- 3810 [A marked line of calls took its square](3810-a-marked-line-of-calls-took-its-square.md)

## Adoption and second copies

- 04 [Never running a paused task twice](04-adoption.md)
- 13 [Comparing pickles](13-comparing-pickles.md)
- 89 [What an adopted task has read](89-what-an-adopted-task-has-read.md)
- 90 [One rule for twins](90-offers.md)
- 118 [Heirs of a paused task](118-heirs-of-a-paused-task.md)
- 130 [The launch waits](130-the-launch-waits.md)
- 131 [Telling a twin from a sibling](131-telling-a-twin.md)
- 132 [An orphan's refs](132-an-orphans-refs.md)
- 215 [A job that is submitted again](215-a-job-that-is-submitted-again.md)
- 220 [The second to come gives way](220-the-second-to-come-gives-way.md)
- 221 [A sibling needs evidence](221-a-sibling-needs-evidence.md)
- 408 [A second copy ran because two long strings began alike](408-a-twin-passed-for-a-sibling.md)
- 409 [An evicted node started a task whose retry was paused](409-a-marked-task-started-on-an-evicted-node.md)
- 410 [A stop was shown before every node had its guard](410-silence-is-not-agreement.md)
- 599 [An earlier attempt's job repeated a paused task](599-an-earlier-attempts-job.md)
- 600 [A caught backup's original started the same call](600-a-caught-backup.md)
- 601 [An evicted node started a saved job of its own](601-an-evicted-owner-started-its-job.md)
- 602 [A leftover retried a task that had been adopted](602-a-leftover-retried-an-adopted-task.md)
- 603 [A parentless retry copied a task that had been adopted before the attach](603-a-copy-of-a-task-adopted-before-the-attach.md)
- 604 [A paused task that had printed a ref ran twice](604-a-printed-ref.md)
- 609 [A backup's job was paused, and the original's child submitted it again](609-a-top-level-backups-job.md)
- 612 [A failed attempt's child stopped beside its copy](612-a-late-report-of-a-failed-top.md)
- 641 [A failed attempt's launch outdid the twin](641-a-failed-attempts-launch-outdid-the-twin.md)
- 870 [What a retry repeats of an id](870-ids-that-a-retry-can-repeat.md)
- 871 [A pending ref that a paused task has passed on](871-a-ref-that-was-lent.md)
- 872 [No launch runs because another is closer](872-no-closest-launch.md)
- 1020 [A child's verdict came ahead of the news](1020-a-verdict-ahead-of-the-news.md)
- 1023 [A new key is no proof of another job](1023-a-new-key-is-no-proof.md)
- 1030 [Showing a stop only when it is the only copy](1030-the-only-copy.md)
- 1120 [A promised orphan counts](1120-a-promised-orphan-counts.md)
- 1140 [Pins on a node that is cut off, and a second job that was still loading](1140-pins-on-a-cut-off-node-and-a-loading-twin.md)
- 1620 [A copy that had started](1620-a-copy-that-had-started.md)
- 1621 [A follow whose reader moves](1621-a-follow-whose-reader-moves.md)
- 1622 [A drain fails a follow](1622-a-drain-fails-a-follow.md)
- 1623 [Attaching to a late job](1623-attaching-to-a-late-job.md)
- 1624 [A queued copy on a node that keeps its lease](1624-a-queued-copy-on-a-node-that-keeps-its-lease.md)
- 1625 [A pending ref in a put](1625-a-pending-ref-in-a-put.md)
- 1626 [An error blames a healthy node](1626-an-error-blames-a-healthy-node.md)
- 1627 [`TaskFinished` for a live task](1627-task-finished-for-a-live-task.md)
- 1628 [A cancel that an adoption forgot](1628-a-cancel-that-an-adoption-forgot.md)
- 1629 [A step waits a minute for an adoption](1629-a-step-waits-a-minute-for-an-adoption.md)
- 1630 [A follow into a kept result](1630-a-follow-into-a-kept-result.md)
- 1631 [Seeds that still break a rule](1631-seeds-that-still-break-a-rule.md)
- 1910 [A second job from below a retry in the middle](1910-a-job-below-a-retry-in-the-middle.md)
- 1911 [The same call, in a second job with other arguments](1911-the-same-call-in-another-job.md)
- 1912 [A paused task's own earlier attempt moved](1912-a-tasks-own-earlier-attempt.md)
- 1913 [A stop was shown before the attach had found its copy](1913-a-stop-ahead-of-its-attach.md)
- 1914 [Which branch a retry has replaced](1914-which-branch-a-retry-replaced.md)
- 1915 [A copy that the session has not marked](1915-a-copy-that-the-session-has-not-marked.md)
- 1916 [A step and a launch waited for each other](1916-a-step-that-waits-for-its-twin.md)
- 1917 [A job's slow ref was credited with another's hold](1917-a-jobs-ref-that-nobody-timed.md)
- 1918 [An order outlived its node's eviction](1918-an-order-beside-a-firewall.md)
- 1919 [Attaching to a job that waits for another job's ref](1919-attaching-to-a-job-with-no-task-at-its-owner.md)
- 1920 [A follow said that an adopted result had no reader](1920-a-follow-and-an-adopted-result.md)
- 1921 [A follow waited a minute for a replaced parent](1921-a-follow-waits-for-a-replaced-reader.md)
- 1922 [A takeover changed a call's key](1922-a-takeover-changed-a-calls-key.md)
- 1923 [Copies and adoptions that stay open](1923-copies-and-adoptions-that-stay-open.md)
- 1924 [A count of seeds, and a stricter oracle](1924-a-count-of-seeds.md)
- 2205 [A held job stood still for good](2205-a-held-job-stood-still-for-good.md)
- 2474 [No stop beside a copy that cannot stand still](2474-no-stop-beside-a-restless-copy.md)
- 2475 [Adoption forges nothing](2475-adoption-forges-nothing.md)
- 2531 [A count of seeds, beside 0.6.0](2531-a-count-of-seeds.md)
- 2581 [Three seeds, and a copy's subprocess](2581-three-seeds-and-a-subprocess.md)
- 2582 [Logging a ref costs no adoption](2582-logging-a-ref-costs-no-adoption.md)
- 2703 [A count of seeds, with cells](2703-a-count-of-seeds-with-cells.md)
- 2921 [Nineteen seeds, traced](2921-nineteen-seeds.md)
- 2963 [A count of seeds, after the nineteen](2963-a-count-of-seeds.md)
- 3040 [A drop waits for the worker](3040-a-drop-waits-for-the-worker.md)
- 3164 [Resets that adoption misses](3164-resets-that-adoption-misses.md)
- 3300 [An actor's restart was taken for a retry](3300-an-actors-restart-was-taken-for-a-retry.md)
- 3303 [Adopting only what nobody could tell](3303-adopting-only-what-nobody-could-tell.md)
- 3309 [A wide retry hung the session](3309-a-wide-retry-hung-the-session.md)
- 3350 [Production read its own bytecode to print a ref](3350-production-read-its-own-bytecode.md)
- 3559 [A standby duplicated a paused task](3559-a-standby-duplicated-a-paused-task.md)
- 3700 [Adopting only what is known to be harmless](3700-adopting-only-what-is-known-to-be-harmless.md)
- 3703 [A producer's items went to the lost attempt](3703-a-producers-items-went-to-the-lost-attempt.md)
- 3707 [Giving an adopted task its new id failed](3707-an-adopted-tasks-id.md)

## The tracer and breakpoints

- 30 [Getting events from CPython without slowing the code](30-tracing-events.md)
- 156 [Conditions on real values, without a fork](156-conditions-on-real-values.md)
- 391 [On 3.11 the tracer and a task replaced each other's trace function](391-one-trace-function.md)
- 394 [Breakpoints were passed on a native library's threads](394-breakpoints-on-native-threads.md)
- 428 [The tracer swallowed signal handlers' exceptions, and cancels](428-signals-inside-the-tracer.md)
- 432 [A breakpoint in `finally` was passed when the `try` raised](432-a-breakpoint-in-finally.md)
- 434 [Breakpoints were passed on a module's own threads](434-a-modules-own-threads.md)
- 438 [`pause` never stopped a task that hung in an `await`](438-pause-in-an-await.md)
- 459 [A breakpoint in the loop of a module's own thread is passed](459-a-breakpoint-in-a-standing-threads-loop.md)
- 473 [A half-made thread crashed a debugged worker](473-a-half-made-thread-crashed-a-worker.md)
- 543 [Breakpoints were passed in silence in a subprocess](543-breakpoints-in-a-subprocess.md)
- 550 [A condition in a generator expression stopped its task falsely](550-a-condition-in-a-generator-expression.md)
- 551 [A stop on raise showed in the error's attributes](551-a-stop-showed-in-the-error.md)
- 552 [The tracer called the task's `__import__`](552-the-tracer-called-the-tasks-import.md)
- 645 [A new thread passed breakpoints after a module's thread had ended](645-a-new-thread-had-an-old-handle.md)
- 646 [Reading another thread's frames crashed the worker](646-reading-a-threads-frames-crashed-the-worker.md)
- 648 [A breakpoint kept the code of every `eval`](648-a-breakpoint-kept-every-evals-code.md)
- 649 [Two open bugs on Python 3.11](649-two-open-bugs-on-python-3-11.md)
- 651 [`stop_on_raise` passed a failure that had stopped nowhere](651-a-failure-that-never-stopped.md)
- 652 [A breakpoint on a loop of one line was tested once](652-a-loop-on-one-line.md)
- 653 [A breakpoint on a one-line `with` stopped twice](653-a-with-on-one-line.md)
- 655 [A condition's warning reached the task](655-a-conditions-warning.md)
- 821 [A breakpoint that was set during a stall was passed](821-an-edit-during-a-stall.md)
- 822 [Function breakpoints were passed on Python 3.15](822-python-3-15.md)
- 823 [Python 3.11: threads with no events, and a crash beside tracemalloc](823-other-threads-on-3-11.md)
- 824 [Three known issues that stay](824-three-rows-that-stay.md)
- 1460 [A first step ran past its line](1460-a-first-step-ran-past-its-line.md)
- 2111 [A paused thread ran on in silence](2111-a-paused-thread-ran-on-in-silence.md)
- 3156 [A logpoint filled its node](3156-a-logpoint-filled-its-node.md)
- 3754 [A late landing cut the next step short](3754-a-late-landing-cut-the-next-step-short.md)
- 3755 [Breakpoints and catches that were passed in silence](3755-points-that-were-passed-in-silence.md)
- 3759 [A logpoint counted a cancelled `await` twice](3759-a-logpoint-counted-a-cancelled-await-twice.md)

## Looking at values

- 32 [Looking at values without changing the job](32-looking-without-touching.md)
- 157 [Thread pools in the forked copy](157-thread-pools-in-the-copy.md)
- 392 [Native code in an expression took a pipe's data](392-native-code-opened-a-pipe.md)
- 426 [An expression in place had no limit](426-one-budget-for-an-expression.md)
- 427 [Reading an array's item crashed the paused task](427-an-array-over-closed-memory.md)
- 430 [`up` showed another call's variables as live](430-another-calls-variables.md)
- 440 [A function from the prompt showed old values](440-a-function-from-the-prompt.md)
- 441 [The prompt showed -1 for `os.getgid()`](441-false-ids-at-the-prompt.md)
- 442 [Marking changed the pickle of a variable](442-an-empty-dict.md)
- 443 [Expressions failed on a thread that had parked in generated code](443-parked-with-no-builtins.md)
- 460 [An expression swallows a signal that came during the pause](460-an-expression-swallows-a-signal.md)
- 461 [An expression's copy gets another job's task ended for memory](461-an-expressions-copy-ends-a-task.md)
- 537 [An expression ran a paused task's signal handler](537-an-expression-ran-a-handler.md)
- 549 [Beside loguru, each expression printed a traceback](549-a-fork-hook-in-an-expression.md)
- 656 [An `OrderedDict` was expanded in the wrong order](656-an-ordered-dicts-children.md)
- 657 [Expanding a console's result failed, or showed another value](657-expanding-a-consoles-result.md)
- 1264 [The frames of a wrapped error](1264-frames-of-a-wrapped-error.md)
- 1502 [An expression had another thread's context](1502-an-expression-on-another-thread.md)
- 1503 [A fork took what it lacks for ended](1503-what-a-fork-lacks.md)
- 1506 [Displays that run no code left fields out](1506-short-displays-that-left-fields-out.md)
- 1507 [An unbound variable showed the global of its name](1507-an-unbound-variable.md)
- 2004 [`locals()` in an expression](2004-locals-in-an-expression.md)
- 2901 [A `SELECT` at a stop](2901-a-select-at-a-stop.md)

## Records and copies

- 1160 [Tapes: what a recorded task leaves, and what that costs](1160-tapes.md)
- 1161 [A run from a tape is a marked job](1161-a-run-from-a-tape-is-a-marked-job.md)
- 2660 [Confining a copy](2660-confining-a-copy.md)
- 2661 [A whole version of a database](2661-a-whole-version-of-a-database.md)
- 2762 [`back` from a value that a `get` returned](2762-back-from-a-read.md)
- 3162 [What the merge of a fix misses](3162-what-the-merge-of-a-fix-misses.md)
- 3163 [A copy's command outlives it](3163-a-copys-command-outlives-it.md)
- 3365 [A reopened task drew other numbers after setstate](3365-a-reopened-task-drew-other-numbers.md)
- 3400 [A copy wrote to production as it ended](3400-a-copy-is-killed.md)
- 3402 [A paused copy held production's actors and memory, and passed for its order](3402-a-copy-holds-nothing.md)
- 3404 [A copy read a torn database, and files that never were](3404-a-copy-read-files-that-never-were.md)
- 3405 [A copy could not reach PostgreSQL through psycopg 3](3405-a-connect-that-keeps-the-lock.md)
- 3406 [A record showed an attempt that did not answer](3406-a-record-says-only-what-is-known.md)
- 3602 [A copy's command saw its end, and a duplicate read twice](3602-a-copys-processes-are-stopped-first.md)
- 3603 [Four untrue things at a record's stop](3603-four-untrue-things-at-a-stop.md)
- 3604 [A `rerun` could not check a module whose import connects](3604-a-rerun-checks-a-module-that-connects.md)
- 3605 [A replay found no named actor](3605-a-replay-found-no-named-actor.md)
- 3606 [A log dropped its old lines with no mark](3606-a-log-dropped-lines-with-no-mark.md)

## Front ends and debugged scripts

- 40 [Both front ends run on one stream of events](40-front-ends-on-one-stream.md)
- 41 [The debugged script's process, and what leaving does to it](41-the-script-and-leaving.md)
- 42 [One Step Into button, two meanings](42-step-into-in-an-editor.md)
- 43 [What a real editor found that the protocol tests did not](43-trying-the-front-ends.md)
- 420 [Under a debugger, `init` and `shutdown` were not the real ones](420-the-scripts-own-init.md)
- 421 [SIGINT went astray under `hopstep debug`](421-sigint-under-a-debugger.md)
- 423 [`hopstep debug` imported from the working folder](423-imports-from-the-working-folder.md)
- 424 [A script that was kept died with its editor's adapter](424-a-kept-script-died-with-its-adapter.md)
- 425 [An edited script was shown with its new text](425-an-edited-script.md)
- 433 [An editor's breakpoint missed its file, or took a namesake](433-which-file-a-breakpoint-means.md)
- 444 [An editor's hover could move a task](444-a-hover-as-a-command.md)
- 454 [A debugged script's `shutdown` loses its unread errors, and its exit can abort](454-a-debugged-shutdown-loses-unread-errors.md)
- 455 [A debugged script's workers outlive its `shutdown`](455-a-debugged-shutdown-keeps-its-workers.md)
- 456 [A debugged script's `os.setpgrp()` raises](456-a-debugged-script-cannot-lead-its-group.md)
- 464 [A debugged script waits for ever when its embedded node dies](464-a-debugged-script-outlives-its-node.md)
- 476 [A daemon thread aborted a debugged script](476-a-daemon-thread-aborted-a-debugged-script.md)
- 530 [A key outlived a debugged script's embedded cluster](530-keys-across-embedded-clusters.md)
- 654 [An editor's breakpoint on the first line ignored its condition](654-a-breakpoint-on-the-first-line.md)
- 1504 [A step ignored the selected frame](1504-a-step-after-up.md)
- 1505 [An editor's row expanded to another entry](1505-a-row-that-expands-to-another.md)
- 1510 [An editor's Step Into entered an earlier child](1510-step-into-an-earlier-child.md)
- 1800 [A stop showed other source than the code that ran](1800-a-stop-showed-other-source.md)
- 1801 [Three differences at the prompt (open)](1801-three-differences-at-the-prompt.md)
- 1805 [An editor's chosen target landed in another task](1805-a-chosen-target-landed-elsewhere.md)
- 2002 [An editor's target went by a bare name](2002-an-editors-target-went-by-a-bare-name.md)
- 2471 [A terminal for the script](2471-a-terminal-for-the-script.md)
- 2580 [A breakpoint goes by its statement](2580-a-breakpoint-goes-by-its-statement.md)
- 3093 [Fine rules of the front ends, records and copies](3093-fine-rules-of-front-ends-records-and-copies.md)
- 3361 [An editor's envFile was not read as a shell's](3361-an-env-file-was-not-read-as-a-shells.md)
- 3757 [A breakpoint took a namesake that had been edited too](3757-a-breakpoint-took-an-edited-namesake.md)
- 3758 [An editor's target goes by its call's text](3758-a-target-goes-by-its-calls-text.md)

## Scheduling, retries and cancelling

- 05 [Where a small task's time goes](05-scheduling-and-wake-ups.md)
- 09 [Pushing or stealing, and how many packets a task costs](09-pushing-or-stealing.md)
- 19 [Back-pressure in a task, and a record of what a release stored](19-back-pressure-in-tasks.md)
- 26 [Interrupting one task in a shared process](26-interrupting-a-task.md)
- 63 [Work for a silent node](63-work-for-a-silent-node.md)
- 65 [Waiting in a client](65-waiting-in-a-client.md)
- 128 [Fair shares](128-fair-shares.md)
- 144 [Backup attempts](144-backup-attempts.md)
- 153 [Cancelling a job](153-cancelling-a-job.md)
- 170 [Batches that form](170-batches-that-form.md)
- 172 [The slowest machine](172-the-slowest-machine.md)
- 231 [Short tasks beside long ones](231-short-tasks-beside-long-ones.md)
- 232 [A long time slice did not help](232-a-long-slice.md)
- 240 [Groups of neighbours](240-groups-of-neighbours.md)
- 283 [One outage used up all of a task's retries](283-one-outage-used-up-all-retries.md)
- 285 [One unfit node failed tasks that the others could run](285-a-node-may-decline-a-task.md)
- 286 [A pinned task went to a dead node four times](286-a-pin-with-no-majority.md)
- 287 [Deferred tasks waited for ever beside other work](287-stalls-are-judged-for-each-job.md)
- 288 [Giving up many awaits stalled a node](288-giving-up-awaits-was-quadratic.md)
- 292 [Tasks paid for machines that were dead before they were sent](292-a-start-that-the-owner-allows.md)
- 329 [`cancel` said too much, and reached too far or not far enough](329-what-cancel-reached.md)
- 336 [`cancel(ref)` missed a grandchild](336-cancel-missed-a-grandchild.md)
- 337 [A timeout that never began](337-a-timeout-that-never-began.md)
- 463 [Results that come down a slow link start backups](463-backups-flood-a-slow-download.md)
- 592 [The only large node, away or draining](592-the-only-large-node.md)
- 593 [`cancel --user` missed jobs that were between owners](593-cancel-user-between-owners.md)
- 613 [A retry waited for a lost node beside an idle one](613-a-retry-waited-beside-an-idle-node.md)
- 660 [A task timed out while its argument's library was imported](660-an-arguments-import-timed-out.md)
- 664 [A cancel stopped at a node that had left](664-a-cancel-below-a-node-that-had-left.md)
- 665 [A task outlived its client's shutdown](665-work-outlived-its-client.md)
- 669 [A cancel was lost with its task's node](669-a-cancel-was-lost-with-a-node.md)
- 672 [A future that frees a slot (open)](672-a-future-that-frees-a-slot.md)
- 1050 [Deadlines, and serving the newest first](1050-deadlines-and-rushes.md)
- 1052 [A cancel finds descendants by their lineage](1052-a-cancel-by-lineage.md)
- 1060 [Tasks that wait while slots are free](1060-tasks-that-wait-while-slots-are-free.md)
- 1061 [A machine that is alive but slow](1061-a-machine-that-is-alive-but-slow.md)
- 1152 [Pins in a zone that is cut off](1152-pins-in-a-zone-that-is-cut-off.md)
- 1430 [A ref that was returned twice was lost with its node](1430-a-ref-that-was-returned-twice.md)
- 1431 [A missed deadline bound a key to its error](1431-a-failed-argument-spent-a-key.md)
- 1432 [A late job spoiled the next job with its key](1432-a-late-job-spoiled-its-namesake.md)
- 1433 [A job failed when only its owner was lost](1433-a-job-failed-with-only-its-owner.md)
- 1434 [A late job ran again and gave a value](1434-a-late-job-ran-again.md)
- 1435 [An upgrade of the nodes became a saved job's result](1435-an-upgrade-spoiled-a-saved-job.md)
- 1436 [A missed deadline left half-done state for later tasks](1436-a-deadline-left-half-done-state.md)
- 1437 [A saved job could be called unknown](1437-a-saved-job-was-called-unknown.md)
- 1438 [A job that shared a batch with its namesake's result never started](1438-a-job-in-its-namesakes-batch.md)
- 1439 [A cancel goes by trails where they are whole, and by lineage elsewhere](1439-cancels-by-trail-and-lineage.md)
- 1440 [A cancel missed a task whose ref was returned to an ended parent](1440-a-cancel-missed-a-returned-ref.md)
- 1441 [A cancel missed what an earlier attempt had launched](1441-a-cancel-missed-an-earlier-attempt.md)
- 1442 [A cancel ended another job's task](1442-a-cancel-ended-another-jobs-task.md)
- 1443 [A cancel after a deadline ended nothing](1443-a-cancel-missed-late-work.md)
- 1444 [A cancel of a deep task was lost with a node](1444-a-cancel-missed-deep-tasks.md)
- 1445 [A stall let children start after their parent's deadline](1445-a-stall-put-off-a-deadline.md)
- 1446 [A function began after its deadline](1446-a-function-began-after-its-deadline.md)
- 1447 [A returned ref's deadline never passed](1447-a-returned-refs-deadline-never-passed.md)
- 1448 [A lost node interrupted late work](1448-a-lost-node-interrupted-late-work.md)
- 1509 [A task's cancel was lost with another job's node](1509-a-cancel-by-another-jobs-road.md)
- 1710 [A result was saved with a lost ref](1710-a-result-was-saved-with-a-lost-ref.md)
- 1711 [A job's cancel spoilt later jobs](1711-a-cancel-spoilt-later-jobs.md)
- 1712 [An ended task submitted a job later](1712-an-ended-task-submitted-later.md)
- 1713 [A cancel missed a task below a crash](1713-a-cancel-below-a-crash.md)
- 1714 [A shutdown missed work below a node that had left](1714-a-shutdown-below-a-broken-trail.md)
- 1715 [A cancel's keywords did not reach a backup's original](1715-a-cancels-keywords-and-backups.md)
- 1716 [A killed client's returned refs (open)](1716-a-killed-clients-returned-refs.md)
- 1717 [A job that already waits for a cancelled job's ref (open)](1717-a-job-that-shares-a-cancelled-ref.md)
- 2005 ["Cancelled" behind a firewall](2005-cancelled-behind-a-firewall.md)
- 2021 [A cancel from above ended ancestors bound a key](2021-an-echo-through-ended-ancestors.md)
- 2023 [A task waited for a frozen idle worker (open)](2023-a-frozen-idle-worker.md)
- 2026 [A second cancel said only "not running"](2026-a-second-cancel-had-no-doubt.md)
- 2027 [An unread child is lost with its ended parent's machine (open)](2027-an-unread-child-is-lost.md)
- 2030 [A shutdown started a task again](2030-a-shutdown-started-a-task-again.md)
- 2203 [`up` counted a node that was leaving](2203-up-counted-a-node-that-was-leaving.md)
- 2461 [An echo that was cut short bound a key](2461-an-echo-that-was-cut-short.md)
- 2473 [A descendant's start-up and a timeout](2473-a-descendants-start-up.md)
- 2880 [In a rush, only jobs that can end in time](2880-jobs-that-can-end-in-time.md)
- 3085 [The fine rules of tasks and actors](3085-the-fine-rules-of-tasks.md)
- 3155 [A pin holds while its node serves](3155-a-pin-holds-while-its-node-serves.md)
- 3158 [A retry waited beside an idle node](3158-a-retry-waited-beside-an-idle-node.md)
- 3304 [A record alone made work special](3304-a-record-alone-made-work-special.md)
- 3558 [A standby ran a departed client's tasks](3558-a-standby-ran-a-departed-clients-tasks.md)
- 3654 [A standby for unread tasks](3654-a-standby-for-unread-tasks.md)
- 3800 [A frozen idle worker is gone round](3800-a-frozen-idle-worker-is-gone-round.md)
- 3801 [A task started after its deadline, as its node thawed](3801-a-task-started-after-its-deadline.md)
- 3811 [The oldest jobs after an overload](3811-the-oldest-jobs-after-an-overload.md)

## Actors and resources

- 1170 [Actors and resources](1170-actors.md)
- 1270 [The debugger in actors](1270-the-debugger-in-actors.md)
- 1271 [Heirs of detached actors](1271-heirs-of-detached-actors.md)
- 2510 [Wills of detached actors, and kills that are confirmed](2510-wills-and-confirmed-kills.md)
- 2511 [Names at a thaw](2511-names-at-a-thaw.md)
- 2512 [Actors' refs, paused resources, and what Ray does](2512-actors-refs-paused-resources-and-ray.md)
- 2541 [An actor's pending refs, and a retry that waited for a lost node](2541-an-actors-pending-refs.md)
- 2923 [A detached actor's will as a saved job (open)](2923-a-will-as-a-saved-job.md)
- 3152 [Many waiters for a resource](3152-many-waiters-for-a-resource.md)
- 3251 [Results were thrown away with no fault](3251-results-were-thrown-away-with-no-fault.md)
- 3252 [Waiting never moves an item](3252-waiting-never-moves-an-item.md)
- 3253 [A pool's map gave another's results](3253-a-map-gave-anothers-results.md)
- 3254 [Two actors answered to one name](3254-two-actors-answered-to-one-name.md)
- 3255 [A lost channel ended a detached actor](3255-a-lost-channel-ended-a-detached-actor.md)
- 3256 [A detached actor's will lacked its values](3256-a-will-lacked-its-values.md)
- 3257 [A queued detached actor held up a drain](3257-a-queued-detached-actor-held-up-a-drain.md)
- 3258 [An actor is over when its process exits](3258-an-actor-is-over-when-its-process-exits.md)
- 3260 [A setting on an actor's class was ignored](3260-a-setting-on-an-actors-class.md)
- 3261 [An async actor's methods lost the context](3261-methods-lost-the-context.md)
- 3262 [Fresh module state dropped the namespace](3262-fresh-state-dropped-the-namespace.md)
- 3263 [Calls started out of order after a lost majority](3263-calls-out-of-order-after-a-lost-majority.md)
- 3264 [A saved job stored a false death of an actor](3264-a-saved-job-stored-a-false-death.md)
- 3265 [A call in `finally` was dropped](3265-a-call-in-finally-was-dropped.md)
- 3266 [A call ran with an earlier call's globals](3266-a-call-ran-with-earlier-globals.md)
- 3267 [A method's writes were never judged](3267-a-method-was-never-judged.md)
- 3268 [A missing value ended a whole actor](3268-a-missing-value-ended-a-whole-actor.md)
- 3269 [A retry met its abandoned attempt's actor](3269-a-retry-met-its-old-actor.md)
- 3270 [A cached ref was lost with its first caller](3270-a-cached-ref-went-with-its-first-caller.md)
- 3271 [A named actor ended with the oldest node](3271-a-named-actor-ended-with-the-oldest-node.md)
- 3273 [An actor's output came late or never](3273-an-actors-output-came-late-or-never.md)
- 3274 [A captured handle kept its actor](3274-a-captured-handle-kept-its-actor.md)
- 3277 [Calls were lost with an ended task's node](3277-calls-were-lost-with-an-ended-tasks-node.md)
- 3278 [An actor lost a ref with a node that had only passed it on](3278-an-actor-lost-a-ref-with-a-bystander.md)
- 3279 [A returned call lost its argument](3279-a-returned-call-lost-its-argument.md)
- 3281 [Six sixths of a GPU did not fit in one](3281-six-sixths-did-not-fit.md)
- 3282 [A lost majority failed a paused call](3282-a-lost-majority-failed-a-paused-call.md)
- 3283 [Two faults that the actors' fixes made](3283-two-faults-of-the-actors-fixes.md)
- 3284 [A pool lost a result to another value's error](3284-a-pool-lost-a-result-to-anothers-error.md)
- 3285 [One zone held every copy of a will](3285-a-zone-held-every-copy-of-a-will.md)
- 3286 [Three more faults that the actors' fixes made](3286-three-more-faults-of-the-actors-fixes.md)
- 3503 [A call told its actor nothing of the client's files](3503-a-call-told-its-actor-nothing.md)
- 3504 [A call's threads lost its labels](3504-a-calls-threads-lost-its-labels.md)
- 3507 [An actor kept an old class setting](3507-an-actor-kept-an-old-class-setting.md)
- 3651 [A standby for an actor's refs](3651-a-standby-for-an-actors-refs.md)
- 3652 [An actor lost the refs that it had found, or was waiting for](3652-refs-that-an-actor-finds.md)
- 3653 [Three hangs that the new seeds found](3653-three-hangs-that-the-new-seeds-found.md)
- 3656 [A returned call was lost if its actor shared the task's node](3656-a-returned-call-on-its-actors-node.md)
- 3657 [A will lacked the refs inside a late argument](3657-a-will-that-was-never-completed.md)
- 3658 [A new actor started beside its namesake's exit handlers](3658-a-namesake-started-beside-the-exit-handlers.md)
- 3659 [A task's actors outlived their client](3659-a-tasks-actors-outlived-their-client.md)
- 3660 [A drain restarted a pinned actor in place](3660-a-drain-restarted-a-pinned-actor-in-place.md)
- 3662 [A queue's consumer that is killed as it takes an item](3662-a-consumer-that-is-killed.md)
- 3663 [A call waited for a lender that had forgotten its actor](3663-a-call-waited-for-a-lender-that-had-forgotten.md)
- 3802 [The oldest demand goes first](3802-the-oldest-demand-goes-first.md)
- 3806 [Actors that blocked each other](3806-actors-that-blocked-each-other.md)
- 3901 [One copy of a script in an actor](3901-one-copy-of-a-script-in-an-actor.md)
- 3902 [A cancel left a queue's call under way](3902-a-cancel-left-a-queues-call-under-way.md)

## Refs and large values

- 02 [Who owns a ref, and how it survives](02-ownership-and-refs.md)
- 52 [When a returned ref gets two values](52-two-copies-of-a-ref.md)
- 66 [Large values](66-large-values.md)
- 88 [One value for a returned ref](88-one-value-for-a-returned-ref.md)
- 106 [Receipts for returned refs](106-receipts-for-returned-refs.md)
- 129 [Large values: one copy, mapped privately](129-large-values.md)
- 141 [Two faults of loans](141-two-faults-of-loans.md)
- 210 [One value for an id](210-one-value-for-an-id.md)
- 252 [Values of 8 GiB, and code from node to node](252-values-of-8-gib.md)
- 271 [Values that arrive together](271-values-that-arrive-together.md)
- 282 [A minute's outage ended a client's refs](282-refs-after-a-long-outage.md)
- 284 [A ref that a module had kept was lost](284-refs-that-a-process-keeps.md)
- 289 [A ref that several jobs shared was lost with one of them](289-a-shared-ref-followed-the-wrong-owner.md)
- 293 [Values used up descriptors, mappings and disk](293-values-used-up-descriptors-and-disk.md)
- 295 [Stalled nodes all asked the client for the whole value](295-the-collapse-under-many-tables.md)
- 338 [A large argument ended its client's other tasks](338-a-batch-of-unknown-size.md)
- 539 [A captured ref in an array of objects was never freed](539-a-ref-in-an-array.md)
- 591 [A captured ref that a module kept was lost](591-a-captured-ref-that-a-module-kept.md)
- 597 [Captured refs were never freed](597-captured-refs-were-never-freed.md)
- 663 [A result with no room failed other tasks](663-a-result-with-no-room.md)
- 1508 [`wait` gave a running task's ref as ready](1508-a-wait-for-a-lost-ref.md)
- 1940 [A client lost a ref with another caller's node](1940-a-client-joins-a-refs-line.md)
- 1941 [A ref with two owners at the end of its line](1941-one-line-of-owners.md)
- 1942 [A waiting job saved another job's cancel](1942-another-jobs-cancel.md)
- 1943 [A task with no retries failed for another job's node](1943-another-jobs-lost-node.md)
- 1945 [A cancel from above bound a key to its error](1945-a-cancel-from-above-bound-a-key.md)
- 1946 [A ref inside a kept one spoilt later jobs](1946-a-ref-inside-a-kept-one.md)
- 1947 [`cancel --user` missed a saved job](1947-a-users-cancel-missed-a-job.md)
- 1949 [A killed client's returned refs, tried again (open)](1949-a-killed-clients-refs-again.md)
- 1951 [The fault run's times and excuses](1951-the-fault-runs-excuses.md)
- 2020 [A ref deep inside a kept value spoilt later jobs](2020-a-kept-ref-at-any-depth.md)
- 2025 [A saved job got the deadline of a job beside it](2025-a-deadline-reached-the-job-beside-it.md)
- 2028 [Refs that modules keep: what stays open](2028-kept-refs-that-stay-open.md)
- 2054 [Done-callbacks were dropped as the script ended](2054-done-callbacks-were-dropped-at-the-exit.md)
- 2280 [A crash lost the tasks that needed a ref which a child had handed back](2280-a-ref-that-was-handed-back.md)
- 2281 [A drain lost a task that nobody waited for](2281-a-drain-lost-an-unread-task.md)
- 2282 [A saved job stored another job's deadline](2282-whose-deadline-a-kept-ref-had.md)
- 2283 [A task got the cancel or the deadline of another branch of its job](2283-another-branchs-end.md)
- 2284 [A returned ref's retries begin again](2284-a-returned-refs-retries.md)
- 2285 [An unread child is lost with the owner of a ref in its arguments](2285-an-unread-childs-borrowed-ref.md)
- 2286 [A saved job failed when its client shut down](2286-a-saved-job-lost-its-clients-ref.md)
- 2287 [A task is ended where it would catch a late argument's error](2287-a-given-ref-was-taken-for-a-kept-one.md)
- 2300 [A task's done-callbacks were dropped as its process ended](2300-a-tasks-callbacks-were-dropped.md)
- 2301 [A script crashed if it ended while a done-callback ran](2301-a-crash-beside-a-callback.md)
- 2490 [A process carries only values from task to task](2490-a-process-carries-only-values.md)
- 2491 [A saved job ends when its tasks have](2491-a-saved-job-ends-when-its-tasks-have.md)
- 2492 [A saved job's loan comes first](2492-a-saved-jobs-loan-comes-first.md)
- 2493 [A task's budget goes with it](2493-a-tasks-budget-goes-with-it.md)
- 2494 [A cancel names each node that was lately evicted](2494-a-cancel-names-each-lately-evicted-node.md)
- 2540 [A task gets only values from another](2540-a-task-gets-only-values-from-another.md)
- 2542 [A saved job keeps its retries, and waits for its resources](2542-what-a-saved-job-has-had.md)
- 2920 [A task that raises passes its children up](2920-a-raising-tasks-children.md)
- 2924 [A killed client's returned refs, a third time (open)](2924-a-killed-clients-refs-a-third-time.md)
- 3250 [A file's name mapped another client's value](3250-a-name-that-mapped-anothers-value.md)
- 3276 [Values filled the whole disk](3276-values-filled-the-disk.md)
- 3655 [What a saved job's task passes up](3655-what-a-saved-jobs-task-passes-up.md)
- 3661 [A retry that the last owner missed](3661-a-retry-that-the-last-owner-missed.md)

## Workers and their processes

- 20 [Rings or sockets between a node and its workers](20-rings-or-sockets.md)
- 22 [The node's loop and its processes](22-the-nodes-loop.md)
- 23 [A lock that was held at the fork](23-locks-at-the-fork.md)
- 25 [One slot, many threads](25-one-slot-many-threads.md)
- 67 [Threads or greenlets for blocked tasks](67-threads-or-greenlets.md)
- 68 [Cold workers, and gaps that were left](68-cold-workers-and-what-was-left.md)
- 77 [A worker keeps to one core](77-a-worker-keeps-to-one-core.md)
- 120 [A process for each live task](120-a-process-for-each-task.md)
- 121 [How a task and its process end](121-how-a-task-ends.md)
- 125 [Warm starts for any code](125-warm-starts.md)
- 171 [A storm of forks](171-a-storm-of-forks.md)
- 230 [One import for a node](230-one-import-for-a-node.md)
- 270 [A home core, and winning back the cost of a process](270-a-home-core.md)
- 281 [One task's `kill 0` stopped its node](281-kill-0.md)
- 290 [A shared process's crash was charged to the task that woke last](290-a-crash-was-charged-to-the-last-to-wake.md)
- 340 [Zombies, and a closed descriptor](340-zombies-and-a-closed-descriptor.md)
- 370 [`@remote` crashed Python 3.11](370-a-definition-that-crashed.md)
- 373 [A worker's end left zip and Parquet files unreadable](373-writers-at-a-workers-end.md)
- 376 [A task's pool ignored its initializer](376-pools-in-a-task.md)
- 377 [A future's callback stopped every future](377-a-callback-that-waits.md)
- 379 [An `async` task's second call, and printing behind a wrapper](379-one-loop-and-wrapped-output.md)
- 383 [Every reply waited behind the client's `sys.stdout`](383-replies-behind-stdout.md)
- 399 [A node whose loop was stuck went on looking alive](399-a-stuck-node-looked-alive.md)
- 467 [An idle process is killed before its exit handlers end](467-an-idle-process-is-killed-before-it-flushes.md)
- 590 [A crowded node shared a task that had no retries](590-a-crowded-node-shared-a-task-with-no-retries.md)
- 666 [A node with no thread to spare crashed](666-no-thread-to-spare.md)
- 667 [`> /dev/stderr` emptied the node's log](667-a-redirection-emptied-the-log.md)
- 1070 [Preloading for code that sets variables](1070-preloading-under-variables.md)
- 1071 [A service that imports scikit-learn never warmed up](1071-one-import-and-no-second.md)
- 1110 [A worker gave way in mid-work, and a library saw a later variable](1110-giving-way-and-late-variables.md)
- 2442 [Done-callbacks were still lost at the very end](2442-callbacks-at-the-very-end.md)
- 3150 [Bursts take turns](3150-bursts-take-turns.md)
- 3259 [A forked child answered for its actor](3259-a-forked-child-answered-for-its-actor.md)
- 3358 [A timer fired in a later task](3358-a-timer-fired-in-a-later-task.md)
- 3363 [A library's thread kept its first task](3363-a-librarys-thread-kept-its-first-task.md)
- 3364 [A pool of interpreters failed in a task](3364-a-pool-of-interpreters-failed.md)
- 3462 [A killed node's subprocess still runs beside a retry](3462-a-killed-nodes-subprocess-still-runs-beside-a-retry.md)
- 3500 [An import kept a task's context for later tasks](3500-an-import-kept-a-tasks-context.md)
- 3502 [A shared task got a neighbour's settings](3502-a-shared-task-got-a-neighbours-settings.md)
- 3803 [A service that never warmed up](3803-a-service-that-never-warmed-up.md)
- 3900 [One rule for context variables](3900-one-rule-for-context-variables.md)
- 3905 [A bound count gave the same numbers](3905-a-bound-count-gave-the-same-numbers.md)
- 3906 [A module kept a cancelled load](3906-a-module-kept-a-cancelled-load.md)
- 3909 [Timers, and other differences that stay](3909-timers-and-other-differences-that-stay.md)

## Memory

- 122 [Bounding processes and memory](122-admission.md)
- 294 [Memory that `--memory` missed](294-memory-that-the-limit-missed.md)
- 339 [Memory that was counted as freed, or as the job's own](339-memory-that-was-miscounted.md)
- 342 [Memory that a subprocess shared was counted twice](342-shared-memory-counted-twice.md)
- 344 [Small values took a node's memory](344-small-values-took-a-nodes-memory.md)
- 411 [A paused task kept its reserved memory from production](411-a-paused-tasks-reservation.md)
- 480 [Two waits for memory that stay open](480-two-waits-for-memory.md)
- 598 [A pause ran production out of memory](598-a-pause-ran-production-out-of-memory.md)
- 620 [Tasks that needed a paused task's memory](620-waiting-for-a-paused-tasks-memory.md)
- 650 [Queued module states filled the client](650-queued-states-filled-the-client.md)
- 661 [A task's closures filled its node](661-a-tasks-closures-filled-its-node.md)
- 735 [A step took production's memory](735-a-step-took-productions-memory.md)
- 737 [A task that waited for a resume held the queue](737-a-waiter-for-a-resume-held-the-queue.md)
- 738 [Detours never tried the idle node](738-detours-never-tried-the-idle-node.md)
- 739 [A short wait lost a reservation](739-a-short-wait-lost-a-reservation.md)
- 895 [A paused task's memory is not lent](895-paused-memory-is-not-lent.md)
- 1002 [Millions of refs, and a node's own memory](1002-millions-of-refs-and-a-nodes-own-memory.md)
- 1062 [A parent that polls, and values with no room](1062-polls-and-values-with-no-room.md)
- 1650 [A node spills before it ends a task](1650-a-node-spills-before-it-ends-a-task.md)
- 1651 [Shared pages escaped the limit](1651-shared-pages-escaped-the-limit.md)
- 1652 [Many small tasks escaped the limit](1652-many-small-tasks-escaped-the-limit.md)
- 1653 [A sweep over `env_vars` left a fork server for each value](1653-a-fork-server-for-each-variable.md)
- 1654 [A client's value with a ref inside failed other tasks](1654-a-clients-value-with-no-room.md)
- 1655 [A returned ref's reader waited for room for ever](1655-a-reader-waited-for-room-for-ever.md)
- 1656 [A neighbour's crashes used up retries](1656-a-neighbours-crashes-used-up-retries.md)
- 1657 [A slow exit handler was killed for memory](1657-a-slow-exit-handler-was-killed.md)
- 1658 [Another job's child started in a waiting task's memory](1658-another-jobs-child-in-a-reservation.md)
- 1659 [More than eight batches shut a light client out](1659-nine-batches-shut-a-client-out.md)
- 1660 [A reservation waited behind another client's batch](1660-a-reservation-waited-behind-a-batch.md)
- 1661 [Voters grew under saved jobs](1661-voters-grew-under-saved-jobs.md)
- 1662 [Cancelling many tasks, newest first, stalled a node](1662-cancelling-the-newest-first.md)
- 1663 [Old stalls, tried again on one host](1663-stalls-that-were-tried-again.md)
- 1664 [A large argument never reached its worker](1664-a-large-argument-never-arrived.md)
- 1944 [Bystanders' processes ended another task](1944-bystanders-ended-another-task.md)
- 1948 [Saved results ended another user's task](1948-saved-results-ended-a-reservation.md)
- 1950 [A reserving parent's batch took every turn](1950-a-reserving-parent-took-every-turn.md)
- 2022 [A small job stalled on a nearly full node (open)](2022-a-stall-in-the-last-sixteenth.md)
- 3070 [A soak with cells and copies](3070-a-soak-with-cells-and-copies.md)
- 3153 [A pause kept its function's turn](3153-a-pause-kept-its-functions-turn.md)
- 3275 [An actor's memory was given twice](3275-an-actors-memory-was-given-twice.md)
- 3280 [A task's calls were never held back](3280-a-tasks-calls-were-never-held-back.md)

## Pickles, errors and a script's values

- 27 [Pickling values, functions and exceptions](27-pickling.md)
- 29 [Pickling plain data ourselves](29-plain-data.md)
- 69 [A cache of a script's classes: ten times faster, and taken out](69-script-classes.md)
- 126 [Dropped closures](126-dropped-closures.md)
- 154 [Errors that nobody reads, and errors that climb far](154-unread-and-deep-errors.md)
- 371 [Reading a value rewrote the script's class](371-get-rewrote-the-scripts-class.md)
- 372 [No value could hold a 0-d array](372-arrays-with-no-dimensions.md)
- 374 [A function that a task defined kept its first values](374-a-closure-in-a-task.md)
- 375 [Every worker drew the same numbers](375-the-same-random-numbers.md)
- 378 [Errors lost their type, their attributes or their text](378-errors-that-lost-their-type.md)
- 380 [Yielded values, false exceptions, and an alarm during pickling](380-values-and-errors-at-the-edges.md)
- 381 [Lazy annotations and `type` statements](381-lazy-annotations.md)
- 384 [An error that another task only waited for was never reported](384-a-wait-counted-as-a-read.md)
- 385 [Tasks disagreed on a string's hash](385-one-hash-seed.md)
- 386 [A class that only an older ref held was stale](386-a-class-in-an-older-ref.md)
- 387 [A task and its argument had two copies of the script's globals](387-two-copies-of-the-scripts-globals.md)
- 388 [`__init_subclass__` and metaclasses failed on an empty class](388-hooks-that-ran-again.md)
- 389 [Functions that pickled alike shared their tasks' changes](389-functions-that-pickle-alike.md)
- 477 [A rerun missed its own classes in a saved result](477-a-rerun-missed-its-own-classes.md)
- 531 [Three things of a script's that did not travel rightly](531-typed-dicts-dispatchers-and-spawned-generators.md)
- 532 [A worker's copy of an object removed the client's file](532-a-copy-was-finalised.md)
- 533 [A changed copy's `__del__` removed the client's files](533-a-changed-copy-removed-the-clients-files.md)
- 534 [Equal closures still shared their changes, if a task made them or they were large](534-equal-closures-of-a-task.md)
- 535 [Tasks drew the same numbers from an unseeded argument](535-an-unseeded-argument.md)
- 536 [`__init_subclass__` entered a script's class twice](536-a-hook-acted-twice.md)
- 540 [`Page[int]` was another class in a task](540-a-generic-model.md)
- 544 [A task's result had the script's old constants](544-an-older-results-constants.md)
- 545 [A script's `NewType` failed its task](545-a-scripts-newtype.md)
- 546 [A module's marker was another object when a task returned it](546-a-returned-marker.md)
- 547 [A task could not pickle an object of the script's](547-pickle-in-a-task.md)
- 548 [A script's cached settings were made afresh in a task](548-a-scripts-cached-settings.md)
- 553 [A result's method and its reader filled two lists](553-a-results-method-and-its-reader.md)
- 554 [Four bugs in values and scripts that stay open](554-what-stays-open-in-values.md)
- 585 [Nested tasks drew the same numbers](585-nested-tasks-drew-alike.md)
- 715 [Tasks from several threads drew the same numbers](715-launching-threads-gave-one-generators-numbers.md)
- 847 [A script's values: right, an error, or Ray's](847-a-scripts-values-beside-ray.md)
- 1301 [The collector met a half-made remote function](1301-a-half-made-remote-function.md)
- 1304 [An error lost its assigned fields](1304-an-errors-assigned-fields.md)
- 2024 [An error lost its `characters_written`](2024-characters-written.md)
- 2058 [An error of psycopg2 lost its `pgcode`](2058-an-error-lost-its-pgcode.md)
- 3371 [A global from `sys` failed tasks](3371-float-info-failed-tasks.md)
- 3506 [Derived definitions lost the script's annotations](3506-derived-definitions-lost-annotations.md)
- 3508 [Two runs' classes became one](3508-two-runs-classes-became-one.md)
- 3907 [One class for two runs now raises](3907-one-class-for-two-runs-raises.md)
- 3908 [A native error's subclass was no TaskError](3908-a-native-errors-subclass-was-no-task-error.md)

## Code, files and packages

- 28 [Shipping code](28-shipping-code.md)
- 124 [Which files travel, and where a worker finds them](124-what-travels.md)
- 346 [Importing hopstep left a module's output file empty](346-hopstep-kept-the-clients-files-open.md)
- 478 [First launches from several threads raised, or silenced the client's warnings](478-first-launches-from-threads.md)
- 527 [A worker's import emptied the client's file](527-an-import-emptied-the-clients-file.md)
- 568 [The client wrote over its tasks' rows](568-a-file-that-the-client-and-its-tasks-share.md)
- 580 [A flagged set-up emptied the client's log](580-a-flagged-set-up-emptied-the-log.md)
- 658 [numba's `cache=True` failed on another machine, or ran old code](658-numbas-cache.md)
- 710 [Rows were lost beside `pwrite` and `tofile`](710-rows-lost-beside-pwrite-and-tofile.md)
- 711 [A cached set-up emptied the client's file](711-a-cached-set-up-emptied-the-clients-file.md)
- 845 [A worker spares the client's files](845-a-worker-spares-the-clients-files.md)
- 846 [A task used another version of a package in silence](846-versions-of-packages.md)
- 1130 [A set-up that overwrites rows, and records that the script kept from a log](1130-overwritten-rows-and-kept-records.md)
- 1305 [`working_dir` obeyed a search tool's rules](1305-working-dir-obeyed-other-rules.md)
- 1370 [A worker's exit overwrote the client's file](1370-a-workers-exit-overwrote-the-clients-file.md)
- 1371 [Each worker rolled the log over](1371-each-worker-rolled-the-log-over.md)
- 1372 [An import's SQL emptied a table in each worker](1372-an-imports-sql-emptied-a-table.md)
- 1373 [Records that missed their log file](1373-records-that-missed-their-log.md)
- 1374 [Two first workers emptied one file](1374-two-first-workers-emptied-one-file.md)
- 1375 [An import's native code emptied the client's file in silence](1375-native-code-empties-a-file-in-silence.md)
- 1376 [What is left open in set-ups and exits](1376-left-open-in-set-ups-and-exits.md)
- 1550 [Rows that a task wrote beside `__file__` went to the node's cache](1550-rows-went-to-the-nodes-cache.md)
- 1551 [Clients with equal `py_modules` shared one writable copy](1551-clients-shared-a-writable-copy.md)
- 1552 [An import inside a function found another module](1552-a-late-import-found-another-module.md)
- 1553 [`os.chdir` was ignored beside `working_dir`](1553-chdir-beside-working-dir.md)
- 1554 [A package passed the check of versions under another name, or with no metadata](1554-versions-that-were-not-compared.md)
- 1555 [A preloaded library must be what the task's own import would give](1555-a-preloaded-library-is-checked.md)
- 1556 [An upgraded package stayed old in tasks](1556-an-upgraded-package-stayed-old.md)
- 1557 [A task started with a part of a library that only another client imports](1557-another-clients-part-of-a-library.md)
- 1558 [A record passed a filter that had no pickle, and missed its file](1558-records-go-to-the-clients-filters.md)
- 1559 [An import emptied a database that it had attached](1559-an-attached-database-was-emptied.md)
- 1560 [A worker's exit handler put old rows back in a database](1560-exit-handlers-put-old-rows-back.md)
- 1561 [A worker's shelf wrote old values back](1561-a-shelf-wrote-old-values-back.md)
- 1562 [A task overwrote the client's rows after `seek(tell())`](1562-a-seek-to-where-it-was.md)
- 1563 [Rows that an import's native code empties are put back](1563-rows-that-native-code-empties-are-put-back.md)
- 1564 [A computed seed was thrown away](1564-a-computed-seed-was-thrown-away.md)
- 1565 [The string `"named"` in a global failed every task](1565-a-string-with-our-functions-name.md)
- 1566 [A `partial` was not sent as a patch](1566-a-partial-was-no-patch.md)
- 1567 [A `pop` from a library's cache reached no worker](1567-a-pop-from-a-librarys-cache.md)
- 1568 [A task did not know the class of an earlier run's result](1568-an-earlier-runs-class-in-a-task.md)
- 1569 [A fork server chose its workers' temporary folder](1569-a-fork-server-chose-the-temporary-folder.md)
- 1570 [Workers drew alike from a seed that `random` gave](1570-workers-drew-alike-from-a-random-seed.md)
- 1571 [Records of pools and exit handlers vanished](1571-records-of-pools-and-exit-handlers-vanished.md)
- 1572 [A formatter in the client had no exception](1572-a-formatter-in-the-client-had-no-exception.md)
- 1680 [A guess never drops a version](1680-a-guess-never-drops-a-version.md)
- 1681 [An old copy passed as a merge](1681-an-old-copy-passed-as-a-merge.md)
- 1682 [A worker cleaned up before the client had read](1682-a-worker-cleaned-up-before-the-client-had-read.md)
- 1683 [A statement was judged before it had the lock](1683-a-statement-was-judged-before-it-had-the-lock.md)
- 1684 [The second rollover deleted the archive](1684-the-second-rollover-deleted-the-archive.md)
- 1685 [An import removed a file that was still empty](1685-an-import-removed-a-file-that-was-still-empty.md)
- 1686 [A backup is no statement](1686-a-backup-is-no-statement.md)
- 1687 [An escape in a URI hid the database](1687-an-escape-in-a-uri-hid-the-database.md)
- 1688 [A quoted name passed for a verb](1688-a-quoted-name-passed-for-a-verb.md)
- 1689 [Only one printing handler travelled](1689-only-one-printing-handler-travelled.md)
- 1690 [A redacting formatter stayed at home](1690-a-redacting-formatter-stayed-at-home.md)
- 1691 [A logger with no level sent no handlers](1691-a-logger-with-no-level-sent-no-handlers.md)
- 1692 [A new rule refused a stored job](1692-a-new-rule-refused-a-stored-job.md)
- 1693 [The new rules disturbed right programs](1693-the-new-rules-disturbed-right-programs.md)
- 1850 [Records with no way to the client were lost](1850-records-with-no-way-to-the-client.md)
- 1851 [A formatter kept its globals' first values](1851-a-formatter-kept-its-first-values.md)
- 1852 [A record that went to the client had no traceback](1852-a-sent-record-had-no-traceback.md)
- 1853 [A log file lacked tasks' records beside another kind of handler](1853-a-file-beside-another-kind-of-handler.md)
- 1854 [A record that a task collected was not printed](1854-a-collected-record-was-not-printed.md)
- 1855 [An import's `INSERT OR IGNORE` doubled a row, or brought one back](1855-a-careful-seed-changed-rows.md)
- 1856 [An import emptied a table behind psycopg2](1856-psycopg2-and-redis.md)
- 1857 [A memo let an exit handler put old rows back](1857-news-that-a-handler-cannot-reach.md)
- 1858 [A clean-up removed tasks' files while the client ran](1858-clean-ups-wait-for-the-client.md)
- 1859 [An import removed a task's empty file](1859-an-import-removed-a-tasks-empty-file.md)
- 1860 [With no extended attributes, a second set-up emptied the first one's file](1860-a-mark-with-no-extended-attributes.md)
- 1861 [An exit handler could not delete its import's own row](1861-a-handlers-own-row-stayed.md)
- 1862 [What no effect tells apart](1862-what-no-effect-tells-apart.md)
- 1863 [A foreign key let an import's `DELETE` pass](1863-a-foreign-key-let-a-delete-pass.md)
- 1864 [A connection that its class had made was not checked](1864-a-connection-made-by-its-class.md)
- 1865 [A harmless statement was refused for the program's own SQL function](1865-a-rehearsal-lacked-a-function.md)
- 1866 [A worker moved the client's folder](1866-a-worker-moved-the-clients-folder.md)
- 1867 [An import removed files that had kept their old dates](1867-files-that-kept-their-dates.md)
- 1868 [Rows that tasks printed to one file were torn](1868-printed-rows-were-torn.md)
- 1869 [Each worker saved the client's buffered rows again](1869-the-clients-buffer-was-saved-again.md)
- 1870 [A command's rows went to the node's copy in silence](1870-a-commands-rows-in-the-nodes-copy.md)
- 1871 [A set-up's native code emptied the client's file](1871-a-set-ups-native-code.md)
- 1872 [Checks that passed a loss](1872-checks-that-passed-a-loss.md)
- 1873 [The new guards disturbed right programs](1873-the-new-guards-disturbed-right-programs.md)
- 1970 [A rotating log lost records](1970-a-rotating-log-lost-records.md)
- 1971 [Handlers of other kinds got no records](1971-other-handlers-got-no-records.md)
- 1972 [An import's console kept its first level](1972-an-imports-console-kept-its-level.md)
- 1973 [Handlers ran in another order](1973-handlers-changed-order.md)
- 1974 [A record factory with no pickle was dropped](1974-a-factory-with-no-pickle-was-dropped.md)
- 1975 [A filter missed a secret that it was given later](1975-a-later-secret-was-logged.md)
- 1976 [A UTC log had local time](1976-a-utc-log-had-local-time.md)
- 1977 [Relayed records are undone](1977-relayed-records-are-undone.md)
- 1978 [A relay ignored a task's filter](1978-a-relay-ignored-a-tasks-filter.md)
- 1979 [A logged object was finalised in the client](1979-a-logged-object-was-finalised.md)
- 1980 [A record's text was made in the client](1980-a-records-text-was-made-in-the-client.md)
- 1981 [A large argument lost its record](1981-a-large-argument-lost-its-record.md)
- 1982 [A filter had the client's context](1982-a-filter-had-the-clients-context.md)
- 1983 [A relay had no stream](1983-a-relay-had-no-stream.md)
- 1984 [A rollover waited for our lock](1984-a-rollover-waited-for-our-lock.md)
- 2050 [Known losses that had no test (open)](2050-known-losses-that-had-no-test.md)
- 2057 [Statements that the check of psycopg2 missed or refused](2057-statements-that-psycopg2s-check-misjudged.md)
- 2059 [A path from `importlib.resources` was the client's on other machines (open)](2059-a-resources-path-was-the-clients.md)
- 2060 [In a `working_dir`, a file could win over a package of its name](2060-a-file-won-over-its-package.md)
- 2061 [Records are not withheld, and a factory gets new context variables](2061-withheld-records.md)
- 2062 [A worker's exit handler archives the client's open log (open)](2062-a-handler-archives-the-clients-open-log.md)
- 2063 [More differences in shipping and logs (open)](2063-more-differences-in-shipping.md)
- 2204 [An import's template string was not checked](2204-a-template-string-was-not-checked.md)
- 2242 [psycopg 3's copy, stream and async statements ran again](2242-psycopg-3s-other-statements.md)
- 2302 [A removed variable stays in an embedded cluster's tasks (open)](2302-a-removed-variable-stayed.md)
- 2303 [What an import does on other threads is not checked (open)](2303-an-imports-other-threads.md)
- 2304 [A filter can drop a record whose factory saw a default](2304-a-factorys-defaults-drop-a-record.md)
- 2305 [An excluded package beside a file of its name (not reproduced)](2305-an-excluded-package-beside-a-file.md)
- 2420 [A fence at the system call](2420-a-fence-at-the-system-call.md)
- 2421 [Set-ups behind the fence](2421-set-ups-behind-the-fence.md)
- 2422 [A task's removal waits for its client](2422-a-tasks-removal-waits-for-its-client.md)
- 2430 [A record runs in its task for as long as it can, and the client does the rest](2430-records-reach-the-clients-handlers.md)
- 2431 [An enum may gain members, and six differences that stay](2431-a-grown-enum-and-differences-that-stay.md)
- 2443 [Three ways in which a task still had another package than its client](2443-the-package-that-a-task-gets.md)
- 2444 [Three more ways to lose a shared file's rows](2444-a-shared-files-rows.md)
- 2446 [Data that was edited after `init` was old in a node's copy](2446-edited-data-was-old-in-a-nodes-copy.md)
- 2560 [A saved job handles its own records when no client would](2560-a-saved-jobs-records.md)
- 2561 [Native writes to the node's copy raise](2561-native-writes-to-the-nodes-copy.md)
- 2562 [An import appends once, and a set-up within a task is fenced](2562-an-import-appends-once.md)
- 2563 [Exit handlers behind the fence](2563-exit-handlers-behind-the-fence.md)
- 2564 [Every row on lost rows and differences, after a second pass](2564-the-rows-after-a-second-pass.md)
- 2905 [Only the submitter listens](2905-only-the-submitter-listens.md)
- 2922 [A queue's copy has its listener](2922-a-queues-listener.md)
- 3352 [A late import took a writer's thread for its own](3352-a-late-import-took-a-writers-thread.md)
- 3353 [A set-up lost its fence](3353-a-set-up-lost-its-fence.md)
- 3354 [A set-up found hopstep as its caller](3354-a-set-up-found-hopstep-as-its-caller.md)
- 3355 [A task runs in its client's folder](3355-a-task-runs-in-its-clients-folder.md)
- 3360 [A replaced folder of data was no longer watched](3360-a-replaced-folder-was-no-longer-watched.md)
- 3362 [A worker withholds the program's exit handlers](3362-a-worker-withholds-exit-handlers.md)
- 3366 [Two holes in the fence that a review read](3366-two-holes-in-the-fence-that-were-read.md)
- 3367 [The server judges an import's statement](3367-the-server-judges-an-imports-statement.md)
- 3370 [Only the script's disk was fenced](3370-only-the-scripts-disk-was-fenced.md)
- 3455 [A full disk failed jobs that wrote nothing](3455-a-full-disk-failed-jobs-that-wrote-nothing.md)
- 3456 [A half-removed working folder was used again](3456-a-half-removed-working-dir-was-used-again.md)
- 3457 [A node used a folder that it might not read](3457-a-node-used-a-folder-that-it-might-not-read.md)
- 3804 [A hung disk held tasks that use no file](3804-a-hung-disk-held-tasks.md)
- 3850 [A handler is withheld only on evidence](3850-a-handler-is-withheld-only-on-evidence.md)
- 3851 [The trial of a statement locked other tables, and saw other sessions' changes](3851-a-trial-locked-other-tables.md)
- 3852 [A worker leaves a client's folder that has been removed](3852-a-clients-folder-that-is-removed.md)
- 3853 [A worker's import took the client's socket](3853-an-import-took-the-clients-socket.md)
- 3854 [An actor's helper was taken for a shared set-up](3854-an-actors-helper-is-no-set-up.md)
- 3855 [A set-up's fence stayed up](3855-a-set-ups-fence-stayed-up.md)
- 3856 [Five rows of the known issues, tried again](3856-five-rows-tried-again.md)
- 3857 [No rule for a node with no fence](3857-no-rule-for-a-node-with-no-fence.md)
- 3903 [Receipts for a saved job's output](3903-receipts-for-a-saved-jobs-output.md)
- 3904 [A namesake kept the client's records](3904-a-namesake-kept-the-clients-records.md)

## Module state

- 123 [A task sees its client's module state](123-module-state.md)
- 127 [No launch gets a stale value](127-no-stale-launch.md)
- 345 [A process serves one state](345-a-process-serves-one-state.md)
- 347 [A reset to an equal value never arrived](347-a-reset-to-an-equal-value.md)
- 348 [Globals that reach missed](348-globals-that-reach-missed.md)
- 349 [Changes that the watch missed](349-changes-that-the-watch-missed.md)
- 350 [A process's settings stayed at home](350-settings-travel.md)
- 351 [`from rates import NO_RATE` gave a task a copy](351-from-import-made-a-copy.md)
- 352 [A module that launched its own function never finished importing](352-a-launch-at-import-never-ended.md)
- 353 [A module's state could shift a group's functions](353-a-modules-state-joined-a-function-group.md)
- 354 [A connection was made from the default, not from the program's setting](354-a-connection-made-from-a-setting.md)
- 355 [A patched library was not patched in the task](355-patches-to-libraries.md)
- 356 [Variables that were set before `import hopstep` stayed at home](356-variables-set-before-the-import.md)
- 358 [Constants lost their identity](358-constants-lost-their-identity.md)
- 359 [Keys that could not be found](359-keys-that-could-not-be-found.md)
- 360 [Modules that refused every launch](360-modules-that-refused-every-launch.md)
- 361 [A worker finished the client's work](361-a-worker-finished-the-clients-work.md)
- 362 [Imports that came too late](362-imports-that-came-too-late.md)
- 363 [A counter cost a process for each launch](363-a-counter-cost-a-process-for-each-launch.md)
- 364 [Changes inside a connection were dropped](364-changes-inside-a-connection.md)
- 365 [A cached function's entries stayed at home](365-cached-functions-with-parameters.md)
- 366 [A module that is handed on](366-a-module-that-is-handed-on.md)
- 367 [What libraries keep in their objects](367-what-libraries-keep-in-their-objects.md)
- 368 [What the fixes to module state broke](368-what-the-fixes-to-module-state-broke.md)
- 475 [What the last repairs of module state broke](475-what-the-last-repairs-of-module-state-broke.md)
- 500 [A library's options stayed at home](500-options-of-libraries.md)
- 501 [The locale stayed at home](501-the-locale-stayed-at-home.md)
- 502 [Clearing an empty container never arrived](502-clearing-an-empty-container.md)
- 503 [A module in a folder with no `__init__.py` had no state](503-a-folder-with-no-init.md)
- 504 [A cached function that went by its name brought no state](504-a-cached-function-that-went-by-name.md)
- 505 [A cached set-up ran twice](505-a-cached-set-up-ran-twice.md)
- 506 [`validate_call` failed after a change to any global](506-validate-call-failed-after-a-change.md)
- 507 [Code that no task names read the import's globals](507-code-that-no-task-names.md)
- 508 [A connection that opens on first use led elsewhere](508-connections-that-open-on-first-use.md)
- 509 [A log format came without its filter](509-a-log-format-without-its-filter.md)
- 510 [An import saw a later value of a variable](510-an-import-saw-a-later-variable.md)
- 511 [A module that is used as a value sends all its globals](511-a-module-as-a-value-sends-everything.md)
- 512 [A dict that `exec` had had killed every worker](512-a-dict-that-exec-had-killed-workers.md)
- 513 [A launch ran the program's `__getattr__` and `__class__`](513-a-launch-ran-the-programs-hooks.md)
- 514 [A module with a class of its own was refused](514-a-module-with-a-class-of-its-own.md)
- 515 [An object that delegates could not be loaded](515-objects-that-delegate.md)
- 516 [Paths in a large program stalled each state](516-paths-stalled-each-state.md)
- 517 [Many small objects of a library stalled each worker](517-many-small-objects-stalled-workers.md)
- 518 [Paths inside other values kept the client's folder](518-paths-inside-other-values.md)
- 519 [A worker skipped set-ups that the client had made](519-set-ups-that-a-worker-skipped.md)
- 520 [A database behind its cursor lacked the client's rows](520-a-database-behind-its-cursor.md)
- 521 [A cached array was computed afresh](521-cached-arrays.md)
- 522 [An unrelated variable refused a connection](522-an-unrelated-variable-refused-a-connection.md)
- 523 [A folder and an address that the import noted](523-a-folder-and-an-address-from-the-import.md)
- 524 [Beside `env_vars`, other variables were the node's](524-other-variables-beside-env-vars.md)
- 525 [Keys that are addresses missed](525-keys-that-are-addresses.md)
- 526 [An object lived until the next launch](526-a-late-finaliser.md)
- 528 [A late import undid another thread's work](528-a-late-import-undid-a-threads-work.md)
- 529 [Module state that stays open](529-module-state-that-stays-open.md)
- 541 [A replay lost a ref that a module kept](541-a-replay-lost-a-modules-ref.md)
- 569 [Settings were refused for a variable that they did not use](569-settings-that-were-refused.md)
- 570 [A graph that was keyed by address lost its nodes](570-a-graph-keyed-by-address.md)
- 571 [Strict settings failed a worker's import](571-strict-settings-failed-an-import.md)
- 572 [beartype's wrappers raised, and pyparsing gave stray tokens](572-two-habits-of-libraries.md)
- 573 [Code that reads all of a module's names was refused](573-code-that-reads-every-name.md)
- 574 [Many small arrays refused every launch](574-many-small-arrays.md)
- 575 [A deque or a set that a thread was changing failed tasks](575-a-busy-deque-or-set.md)
- 581 [A cached loader doubled its rows](581-a-cached-loader-doubled-its-rows.md)
- 582 [A script's getter needed the client's file](582-a-scripts-getter-needed-the-clients-file.md)
- 583 [A thread that was kept beside its flag was not started](583-a-kept-thread-was-not-started.md)
- 584 [A plugin that was found by two computed names read an old table](584-a-computed-plugin-read-an-old-table.md)
- 586 [mpmath, a class that bounds itself, and a random key](586-mpmath-a-bounded-class-and-a-key.md)
- 587 [A cached getter's value had no true copy](587-a-getters-value-had-no-true-copy.md)
- 588 [A cached getter's value came without its thread or its set-up](588-a-getters-thread-and-set-up.md)
- 589 [A `closed` flag travelled without its connection](589-a-closed-flag-without-its-connection.md)
- 712 [A getter's second run dropped a table](712-a-getters-second-run-did-harm.md)
- 713 [A getter that takes a lock gave an empty database](713-a-locked-getters-database.md)
- 714 [Two more races of threads that launch](714-two-more-races-of-launching-threads.md)
- 716 [State that another thread was using](716-state-beside-another-thread.md)
- 717 [A table that the client loaded again failed every task](717-a-reloaded-table-failed-every-task.md)
- 718 [A finaliser hangs the first launch (open)](718-a-finaliser-hangs-the-first-launch.md)
- 719 [An app factory's view read an old dict](719-a-factorys-view-read-an-old-dict.md)
- 830 [One rule for module state](830-one-rule-for-module-state.md)
- 831 [Following a task's code in Rust](831-following-code-in-rust.md)
- 835 [What the rule left silent](835-what-the-rule-left-silent.md)
- 910 [An outside check of module state, files and versions](910-an-outside-check-of-module-state.md)
- 911 [Module state, checked again](911-module-state-checked-again.md)
- 1010 [A repeated set-up is checked where it takes effect](1010-a-repeated-set-up-at-its-effect.md)
- 1011 [Tasks append to the client's log files](1011-tasks-append-to-the-clients-log.md)
- 1012 [Addresses, late imports, closures and finalisers](1012-ids-threads-and-closures.md)
- 1400 [A table that the client loaded again stayed old in tasks](1400-a-refreshed-table-stayed-old.md)
- 1401 [Clearing a library's cache reached no worker](1401-a-librarys-cache-was-not-cleared.md)
- 1402 [A change inside native data reached no task](1402-a-change-inside-native-data.md)
- 1403 [A changed msgspec struct failed its tasks](1403-a-changed-struct-failed-tasks.md)
- 1404 [A child read the import's value of a global that the client had set](1404-a-child-read-the-imports-value.md)
- 1405 [Tasks wrote to production after the client had switched to staging](1405-settings-inside-a-connection.md)
- 1406 [A patch of a library's method or constant reached no task](1406-a-patched-method-was-dropped.md)
- 1407 [A library's change to a cached object was dropped](1407-a-library-changed-a-cached-object.md)
- 1408 [A worker's own ids and folders differed in silence](1408-a-workers-own-ids-and-folders.md)
- 1409 [A hash that the client had fed was the worker's own](1409-a-fed-hash-was-the-workers-own.md)
- 1410 [A setting was dropped from an object with its class's name](1410-an-object-with-its-classs-name.md)
- 1411 [What only the client's import assigned in a library was dropped](1411-an-import-that-only-the-client-ran.md)
- 1412 [A task's threads rounded by decimal's first default](1412-decimals-default-context.md)
- 1880 [A module was swapped after tasks had imported it](1880-a-module-was-swapped-after-its-import.md)
- 1881 [Shipped data went with the client's folder](1881-shipped-data-went-with-its-folder.md)
- 1882 [A preloaded library kept our `os.stat`](1882-a-library-kept-our-stat.md)
- 1883 [A cache's bound `pop` had no pickle](1883-a-bound-pop-had-no-pickle.md)
- 1884 [An `os.chdir` to the first folder does not travel (open)](1884-a-chdir-home-did-not-travel.md)
- 1885 [A reset that left no trace reached no worker](1885-an-old-table.md)
- 1886 [An indirect dependency had another version](1886-indirect-dependencies.md)
- 1887 [Tasks made real requests under `responses`](1887-a-test-double-stayed-at-home.md)
- 1888 [`mimetypes.add_type` stayed at home](1888-a-mime-type-stayed-at-home.md)
- 1889 [A subclass had the reloaded base only in tasks](1889-a-subclass-had-the-reloaded-base.md)
- 1890 [A late import passed over a module with a standard name](1890-a-module-with-a-standard-name.md)
- 1891 [A folder that a task put first on the path came second](1891-a-tasks-own-folder-on-the-path.md)
- 1892 [A library's function was no patch](1892-a-librarys-function-as-a-patch.md)
- 1893 [A cached getter put its level over the client's](1893-a-getter-put-its-level-back.md)
- 1894 [A preloaded library missed an item that was stored before its import](1894-a-preloaded-library-missed-an-item.md)
- 1895 [Foreign keys stayed off in tasks](1895-foreign-keys-stayed-off.md)
- 1896 [Differences from the plain call that were tried again, and stay](1896-differences-that-stay.md)
- 2051 [A second table's reset was missed](2051-a-second-tables-reset-was-missed.md)
- 2052 [Python 3.11 missed a reset right after a call that launches (open)](2052-a-reset-right-after-a-launch.md)
- 2053 [On Python 3.11, one reset costs a process for each launch of a loop (open)](2053-a-process-for-each-launch-after-a-reset.md)
- 2055 [A getter that takes a name put its level over the client's (open)](2055-a-getter-with-a-name-put-its-level-back.md)
- 2056 [psycopg2's `set_session` did not reach tasks](2056-psycopg2s-session-stayed-at-home.md)
- 2240 [Carrying psycopg2's session was undone](2240-carrying-psycopg2s-session-was-undone.md)
- 2241 [A cursor misses its connection's autocommit](2241-a-cursor-missed-its-connections-autocommit.md)
- 2440 [A connection's settings are compared, and not carried](2440-connections-are-compared.md)
- 2441 [A repeated import still reached a server's rows](2441-servers-rows-on-every-thread.md)
- 2445 [Small differences from the plain call](2445-settings-that-missed-tasks.md)
- 2882 [A process for each launch, and what else is slow](2882-a-process-for-each-launch.md)
- 3086 [The fine rules of module state](3086-the-fine-rules-of-module-state.md)
- 3272 [A log record had another launch's context and handler](3272-a-record-had-anothers-context.md)
- 3351 [Comparing a connection ran queries](3351-comparing-a-connection-ran-queries.md)
- 3356 [A setting that was set back stayed as its import left it](3356-a-setting-that-was-set-back.md)
- 3357 [A buffer and its writer came apart](3357-a-buffer-and-its-writer-came-apart.md)
- 3359 [A removed log handler still wrote](3359-a-removed-log-handler-still-wrote.md)
- 3368 [Workers handed out the same numbers](3368-workers-handed-out-the-same-numbers.md)
- 3369 [structlog's exception lost its traceback](3369-structlog-lost-its-traceback.md)
- 3501 [A scratch file that nobody judged](3501-a-scratch-file-that-nobody-judged.md)
- 3505 [A module's remote partial was not found](3505-a-remote-partial-was-not-found.md)

## Links and clients

- 10 [Channels: once and in order, over routes that change](10-channels.md)
- 11 [Links: no task of their own, and a receipt in every frame](11-links.md)
- 12 [Telling a dead node from a dead gateway](12-gateways-and-suspicion.md)
- 60 [A warm backbone](60-a-warm-backbone.md)
- 61 [Subscribers that rest](61-resting-subscribers.md)
- 64 [Packets that carry no work, and no machines to try it on](64-packets-that-carry-no-work.md)
- 103 [Links that feed on load](103-links-that-feed-on-load.md)
- 109 [Links after an outage, and on a busy node](109-links-after-an-outage.md)
- 313 [A node whose port was closed stayed up, and its tasks failed](313-a-port-that-was-closed-later.md)
- 462 [A client that fills its link sends its arguments again and again](462-a-slow-shortcut-sends-everything-again.md)
- 621 [One dead name server stopped a cluster](621-a-dead-name-server.md)
- 662 [A fast client waited for a slow one's upload](662-a-fast-client-waited-for-a-slow-one.md)
- 671 [An uploading client was taken for dead](671-an-uploading-client-was-taken-for-dead.md)
- 700 [A name outage evicted sound nodes](700-a-name-outage-evicted-sound-nodes.md)
- 702 [A slow upload that loses its gateway is sent again and again (open)](702-a-slow-upload-that-loses-its-gateway.md)
- 810 [A client that slept for 20 s lost its running tasks](810-a-client-that-sleeps.md)
- 2982 [Whose fault a silence is](2982-whose-fault-a-silence-is.md)

## Membership and draining

- 16 [Eviction: heartbeats to every voter, and two rounds](16-eviction.md)
- 17 [The join storm](17-join-storm.md)
- 102 [A crowd at a slow voter](102-a-crowd-at-a-slow-voter.md)
- 110 [Sparing the voters](110-sparing-the-voters.md)
- 143 [Draining a node](143-draining-a-node.md)
- 297 [Idle voters each took a core](297-idle-voters-spun.md)
- 305 [Drains took the majority, and stopping every node ran a job twice](305-leaving-without-the-majority.md)
- 321 [A drain gave up on values after 5 s](321-a-drain-gave-up-on-values.md)
- 332 [The last node's drain hung, and a stalled node was said to have left](332-the-last-drain-and-a-lost-node.md)
- 469 [A drained voter left with its vote](469-a-drained-voter-left-with-its-vote.md)
- 594 [A client's shared table kept a draining node for ever](594-a-shared-table-kept-a-draining-node.md)
- 596 [`SIGTERM` with no leader, and output that missed the log](596-a-drain-with-no-leader-and-a-log.md)
- 668 [A table of shards kept a draining node](668-a-table-of-shards-kept-a-draining-node.md)
- 701 [Shrinking under load refused a node](701-shrinking-under-load-refused-a-node.md)
- 730 [An evicted leader admitted itself](730-an-evicted-leader-admitted-itself.md)
- 1040 [Votes follow zones](1040-votes-follow-zones.md)
- 1041 [Forgetting names](1041-forgetting-names.md)
- 2600 [Nodes with no vote](2600-nodes-with-no-vote.md)
- 2601 [Joiners wait behind members](2601-joiners-wait-behind-members.md)
- 2602 [Quarantine](2602-quarantine.md)
- 2840 [A joiner waits in one line](2840-a-joiner-waits-in-one-line.md)
- 2841 [Saving stood still behind a leader's pinned tasks](2841-a-leader-with-pinned-tasks.md)
- 3207 [A drain after a signal recorded nothing](3207-a-drain-after-a-signal-recorded-nothing.md)

## Saved jobs and their store

- 18 [The store: what reaches redb, and when](18-the-store.md)
- 71 [Saved jobs at 20,000 a second](71-saved-jobs-at-rate.md)
- 150 [The group's clock](150-the-groups-clock.md)
- 306 [Saving stopped for good beside a sound majority](306-replicas-and-leaders-that-are-stuck.md)
- 307 [Cut, idle, slow and one-way links stopped saving](307-links-of-the-control-group.md)
- 320 [An outage used up the retention](320-an-outage-used-up-the-retention.md)
- 325 [A flipped bit was served, and spread](325-a-flipped-bit-was-served.md)
- 327 [A poll kept Monday's result for Tuesday's job](327-a-poll-kept-an-old-result.md)
- 328 [A late batch, and a refused job that was stored](328-a-late-batch.md)
- 330 [A takeover filled the disk, and expiry never emptied it](330-disks-that-stayed-full.md)
- 331 [One large job stopped all saving](331-code-that-was-not-counted.md)
- 334 [A job that 0.3.0 saved lost its package's data](334-an-old-jobs-package-data.md)
- 382 [A saved job was acknowledged by a cluster that nobody had asked for](382-a-job-on-a-cluster-nobody-asked-for.md)
- 471 [Checking the seal stopped the store](471-checking-the-seal-stopped-the-store.md)
- 595 [An interrupted `submit` spent its key](595-an-interrupted-submit-spent-its-key.md)
- 801 [One flipped bit undid the last commit](801-one-bit-of-the-header.md)
- 802 [Dropping old entries stopped the leader's heartbeats](802-a-purge-stopped-the-heartbeats.md)
- 812 [The store's types were the wire's](812-the-stores-own-types.md)
- 1051 [A saved job started again when the node that accepted it died](1051-a-job-outlives-its-owner.md)
- 2740 [Listing a million saved jobs](2740-listing-saved-jobs.md)
- 2741 [A retry is a new job, whose id follows from the old one's](2741-retrying-a-saved-job.md)
- 2902 [A retry beside an evicted node](2902-a-retry-beside-an-evicted-node.md)
- 2906 [A retry beside a subprocess or a cancelled call](2906-a-retry-beside-a-subprocess-or-a-cancelled-call.md)
- 2941 [What outlives a job](2941-what-outlives-a-job.md)
- 3201 [Voters compare digests of their jobs and results](3201-voters-compare-digests.md)
- 3202 [Results expired while the witness was away](3202-results-expired-while-the-witness-was-away.md)
- 3208 [A failed sync destroyed the store at the next boot](3208-a-failed-sync-destroyed-the-store-at-the-next-boot.md)
- 3209 [One failed read stopped saving](3209-one-failed-read-stopped-saving.md)
- 3210 [A bad sector was not taken for damage](3210-a-bad-sector-was-not-taken-for-damage.md)
- 3403 [`--code` saved the unfixed answer, and dropped the client's settings](3403-a-fix-is-merged-three-ways.md)
- 3450 [A takeover charged a join to the deadline](3450-a-takeover-charged-a-join-to-the-deadline.md)
- 3451 [A backup attempt forgot a join](3451-a-backup-attempt-forgot-a-join.md)
- 3452 [A deadline ends the wait for an endless child](3452-a-deadline-ends-the-wait-for-an-endless-child.md)
- 3453 [A saved job was refused a resource that a node had had](3453-a-saved-job-was-refused-a-resource-that-a-node-had-had.md)
- 3454 [An old cancel ended the tasks of a retry](3454-an-old-cancel-ended-a-retrys-tasks.md)
- 3459 [A retry kept the slot that it waited for](3459-a-retry-kept-the-slot-that-it-waited-for.md)
- 3463 [A retry still runs beside a shared task's thread](3463-a-retry-still-runs-beside-a-shared-tasks-thread.md)
- 3552 [A join made others late](3552-a-join-made-others-late.md)
- 3553 [A user's cancel left a saved job running](3553-a-users-cancel-left-a-saved-job-running.md)
- 3554 [An upgrade failed jobs with actors](3554-an-upgrade-failed-jobs-with-actors.md)
- 3555 [A saved job's actor did not wait for its node](3555-a-saved-jobs-actor-did-not-wait-for-its-node.md)
- 3556 [`cancel()` gave `True` though it was not saved](3556-cancel-gave-true-though-it-was-not-saved.md)
- 3600 [`--code` keeps a value only if it is independent of the edit](3600-a-value-is-kept-only-if-independent.md)
- 3601 [A fix left the job's options, settings and scripts as they were](3601-more-that-a-fix-left-old.md)
- 3610 [A client can set a value by its name](3610-a-client-can-set-a-value-by-its-name.md)

## Restarts, backups and recovery

- 15 [Old and empty disks: one Raft id for each name, and a floor](15-old-disks.md)
- 300 [One stale voter took the cluster over, and the real voters deleted their stores](300-which-log-is-the-clusters.md)
- 301 [Starting again from one store](301-starting-again-from-one-store.md)
- 302 [A store that was emptied under its node voted at once](302-a-floor-serves-one-opening.md)
- 303 [Copies of a folder, and disks that went back in time](303-copies-and-rollbacks.md)
- 304 [Founders, join lists and a folder's name](304-founders-and-addresses.md)
- 308 [Clients and commands after a move or a restore](308-after-a-move-or-a-restore.md)
- 309 [A rollback of most voters overwrote the only copy of later results](309-results-that-a-rollback-left-out.md)
- 310 [A founder that lost its disk started a second cluster](310-founding-happens-once.md)
- 311 [One machine's backup passed for a restore of the whole cluster](311-one-machines-copy.md)
- 312 [A majority that was given up ran beside its successor for good](312-a-majority-that-was-given-up.md)
- 314 [A single node stayed down after `chown -R`](314-a-lone-node-after-chown.md)
- 470 [A store knew only one ancestor](470-a-store-knew-only-one-ancestor.md)
- 474 [A voter that had caught up was not sealed](474-a-voter-that-had-caught-up-was-not-sealed.md)
- 703 [Review of four scripts that fail on 0.5.0](703-review-of-the-recovery-scripts.md)
- 732 [A backup that `rsync --inplace` wrote counted as the voter's own](732-a-backup-that-rsync-wrote-in-place.md)
- 733 [A store that was put back under a running node was deleted](733-a-store-that-was-put-back-was-deleted.md)
- 734 [A data folder that was away was made anew](734-a-data-folder-that-was-away-was-made-anew.md)
- 800 [After every voter has stopped, saving waits for all of them](800-saving-waits-for-every-voter.md)
- 811 [A backup needed every node stopped](811-backups-with-no-stop.md)
- 900 [An outside check of the restart rule found four ways to lose a result](900-an-outside-check-of-the-restart-rule.md)
- 901 [Each limit of the restart rule loses a result when it is run](901-the-limits-of-the-restart-rule-lose-results.md)
- 1000 [A disk cannot say that it was rolled back, but its machine can](1000-what-a-disk-cannot-say-of-itself.md)
- 1001 [Nodes that are given up cannot be told](1001-nodes-that-are-given-up-cannot-be-told.md)
- 1250 [A vote belongs to one store](1250-a-vote-belongs-to-one-store.md)
- 1252 [An interim group beside the real one](1252-an-interim-group-beside-the-real-one.md)
- 1310 [A copy with the newest log was written over](1310-a-newer-copy-was-written-over.md)
- 1311 [After a full stop, an empty disk is no answer](1311-an-empty-disk-is-no-answer.md)
- 1312 [Frozen voters that were given up saved again](1312-frozen-voters-that-were-given-up.md)
- 1313 [A store was given up with no word](1313-a-store-given-up-in-silence.md)
- 1314 [Two refused nodes waited for each other](1314-refused-nodes-waited-for-each-other.md)
- 1315 [A store could not open again on a full disk](1315-a-store-that-could-not-open-on-a-full-disk.md)
- 1316 [The flipped bit in a store of 0.5.0](1316-the-flipped-bit-in-an-earlier-releases-store.md)
- 1317 [Replacing a node left an even number of voters](1317-an-even-number-of-voters.md)
- 1318 [A restored cluster calls the old voters](1318-a-restored-cluster-calls-the-old-voters.md)
- 1319 [A snapshot took three times the state's room](1319-a-snapshot-took-three-times-the-state.md)
- 1461 [A leader outlasted the wait, and saving never resumed](1461-a-leader-that-outlasted-the-wait.md)
- 1520 [A former voter's token left the voters saving](1520-a-former-voters-token.md)
- 1521 [A founder that lists nobody forgot its cluster](1521-a-founder-forgot-its-cluster.md)
- 1522 [A restored cluster missed old nodes, and its clients could not tell them](1522-old-nodes-that-moved-after-a-backup.md)
- 1523 [Every voter was rolled back, and a key ran again](1523-every-voter-rolled-back.md)
- 1524 [A job that a token gave up ended its node's other tasks](1524-a-given-up-job-ended-its-node.md)
- 1525 [A ref's second caller](1525-a-second-callers-ref.md)
- 1526 [A repeated submit raised, though its key had a job](1526-a-repeated-submit-raised.md)
- 1527 [A crash below an argument spent a key](1527-a-crash-below-an-argument.md)
- 1528 [A saved job that had begun failed for the state of its cluster](1528-a-begun-job-failed-for-its-cluster.md)
- 1529 [A cancel is kept for the client that missed it](1529-cancels-are-stored.md)
- 1530 [A cancel took an eviction for the end of a task](1530-a-cancel-under-a-frozen-node.md)
- 1531 [A child with chosen variables acted as the operator](1531-a-child-with-chosen-variables.md)
- 1532 [A second restore did not stop the first](1532-a-second-restore.md)
- 1533 [A job that was refused for room was stored](1533-a-refused-job-was-stored.md)
- 1534 [A drain took the majority beside a failed store](1534-a-drain-beside-a-failed-store.md)
- 1535 [An interim group on a slow or a full disk](1535-interim-groups-on-bad-disks.md)
- 1536 [An empty voter needed room for twice the store](1536-a-snapshot-took-twice-the-state.md)
- 1820 [`submit` took an argument's own error for the cluster's](1820-an-error-that-disowned-the-clusters.md)
- 1821 [Which sizes of node a saved job waits for](1821-which-sizes-a-saved-job-waits-for.md)
- 1822 [An upgrade asked for the token](1822-an-upgrade-asked-for-the-token.md)
- 1823 [A machine forgot its token](1823-a-machine-forgot-its-token.md)
- 1824 [A drained or stopped voter's store took a token](1824-a-drained-store-took-a-token.md)
- 1825 [A token's cluster called nobody](1825-a-tokens-cluster-called-nobody.md)
- 1826 [What needs a fence outside the cluster](1826-what-needs-an-outside-fence.md)
- 1827 [A client saved at an earlier restore](1827-a-client-at-an-earlier-restore.md)
- 1828 [Thawed voters skipped two of a restart's waits](1828-thawed-voters-skipped-two-waits.md)
- 1829 [One refusal ended a restored cluster's calls](1829-one-refusal-ended-the-calls.md)
- 1830 ["Cancelled", while an attempt ran on under an evicted node](1830-cancelled-under-an-evicted-node.md)
- 1831 [Stored cancels were missing from an interim group](1831-stored-cancels-were-not-in-every-group.md)
- 1832 [What an absent client had sent outlived its cancel](1832-what-an-absent-client-had-sent.md)
- 1833 [A waiting job never tried the node that fitted](1833-a-parked-job-skipped-the-node-that-fitted.md)
- 1834 [A job that waited for a lost node held up a drain](1834-a-waiting-job-held-up-a-drain.md)
- 1835 [No task ran beside a full disk while saving waited](1835-an-interim-store-in-memory.md)
- 1836 [An expired result kept its room](1836-an-expired-result-kept-its-room.md)
- 1837 [A revocation that no machine has](1837-a-revocation-that-no-machine-has.md)
- 1838 [`jobs` was silent about the jobs that wait with saving](1838-jobs-was-silent-while-saving-waited.md)
- 1839 [Four limits of cancels and jobs that stay](1839-four-limits-of-cancels-and-jobs-that-stay.md)
- 2000 [Restores on either side of a token](2000-restores-on-either-side-of-a-token.md)
- 2001 [A restore whose clock was ahead](2001-a-restore-whose-clock-was-ahead.md)
- 2201 [A running client went back to the old nodes](2201-a-running-client-went-back.md)
- 2202 [A trial of a backup was refused for production's restore](2202-a-trial-was-refused.md)
- 2261 [Three more ways in which abandoned nodes save again (open)](2261-three-more-ways-back-after-a-restore.md)
- 2460 [A witness outside the cluster](2460-a-witness-outside-the-cluster.md)
- 2462 [Five old scripts, and a ring that did not hang](2462-old-scripts-that-waited-for-a-token.md)
- 3087 [The fine rules of the control group and of recovery](3087-the-fine-rules-of-the-control-group.md)
- 3200 [Two rolled-back disks forked the log, so it now has branches](3200-branches-of-the-log.md)
- 3203 [A leader kept a witness that it could only read](3203-a-leader-kept-a-read-only-witness.md)
- 3205 [New credentials dropped the witness, and none was the default](3205-new-credentials-dropped-the-witness.md)
- 3206 [Four ways in which abandoned nodes saved again](3206-four-ways-in-which-abandoned-nodes-saved-again.md)
- 3211 [Far voters never compared their stores](3211-far-voters-never-compared-their-stores.md)

## Operating and security

- 21 [How `hopstep up` finds ports, processes and readiness](21-local-clusters.md)
- 151 [Keeping failures, and running one again](151-keeping-failures.md)
- 152 [top](152-top.md)
- 291 [`down` left a subprocess that had a session of its own](291-down-left-a-subprocess-with-its-own-session.md)
- 322 [A node deleted the operator's `files/`](322-a-node-deleted-the-operators-files.md)
- 323 [Credentials that stayed valid](323-credentials-that-stayed-valid.md)
- 324 [Audit lines could be dropped or forged, and the log had no bound](324-audit-lines-dropped-and-forged.md)
- 326 [Two users with one key, and an engineer with another's id](326-whose-key-whose-result.md)
- 333 [Credentials for the wrong cluster](333-credentials-for-the-wrong-cluster.md)
- 335 [`top` left timeouts out of its percentiles](335-top-left-out-timeouts.md)
- 341 [`jobs` hid a suspended script's jobs](341-jobs-hid-a-suspended-script.md)
- 343 [`down` missed a node whose folder is a link](343-down-missed-a-linked-folder.md)
- 820 [Listings printed secrets that a repr hides](820-secrets-that-a-repr-hides.md)
- 920 [Stacks from outside](920-stacks-from-outside.md)
- 921 [Where a function's time goes](921-where-a-functions-time-goes.md)
- 1181 [The web view is the commands' JSON in a browser](1181-logs-and-the-web-view.md)
- 1260 [A log record lists the handlers that it has met](1260-records-for-the-clients-handlers.md)
- 1261 [Trace context travels in a call's rare options](1261-trace-context.md)
- 1262 [Another Python for a client, and nodes as pods](1262-another-python-and-pods.md)
- 1263 [Sixty pages are sixty commands](1263-sixty-web-views.md)
- 1340 [A drain left with the only store](1340-a-drain-left-with-the-only-store.md)
- 1341 [A drain called a crash a success](1341-a-drain-called-a-crash-a-success.md)
- 1342 [`up` founded a cluster beside running voters](1342-up-founded-beside-running-voters.md)
- 1343 [A restore refused unfinished jobs](1343-a-restore-refused-unfinished-jobs.md)
- 1344 [A new client was refused during a drain](1344-a-new-client-was-refused-during-a-drain.md)
- 1345 [A drain failed a suspended client's tasks](1345-a-drain-failed-a-suspended-clients-tasks.md)
- 1346 [A task's pool acted as the operator](1346-a-tasks-pool-acted-as-the-operator.md)
- 1347 [A task read another user's timeout error](1347-a-task-read-anothers-timeout-error.md)
- 1348 [Cancels left no audit line](1348-cancels-left-no-audit-line.md)
- 1349 [A restore undid a revocation](1349-a-restore-undid-a-revocation.md)
- 1350 [A cancelled job ran again](1350-a-cancelled-job-ran-again.md)
- 1351 [`cancel --user` missed waiting jobs](1351-a-users-cancel-missed-waiting-jobs.md)
- 1352 [A cancel took a node's silence for an answer](1352-a-cancel-took-silence-for-an-answer.md)
- 1353 [A stopped restore left its draft](1353-a-stopped-restore-left-its-draft.md)
- 1354 [`up` ignored a misplaced restore](1354-up-ignored-a-misplaced-restore.md)
- 1355 [An older backup replaced a newer](1355-an-older-backup-replaced-a-newer.md)
- 1356 [A renamed log was emptied](1356-a-renamed-log-was-emptied.md)
- 1357 [Commands succeeded without their output](1357-commands-succeeded-without-their-output.md)
- 1511 [A full disk dropped audit lines](1511-audit-lines-on-a-full-disk.md)
- 2680 [Labels go with a call, and nodes search their own records](2680-labels.md)
- 2900 [The story in the demo, and in a guide that runs](2900-the-story-in-the-demo.md)
- 2903 [The rest of the web view](2903-the-rest-of-the-web-view.md)
- 2980 [Metrics that Prometheus can read, and rules that use them](2980-metrics-that-prometheus-can-read.md)
- 2981 [A host name says how others reach a node, not where it listens](2981-names-and-containers.md)
- 3088 [The fine rules of operating a cluster](3088-the-fine-rules-of-operating.md)
- 3204 [A rollback undid a revocation while a voter was missing](3204-a-rollback-undid-a-revocation-in-the-interim.md)
- 3372 [A linked cluster file lost its credential](3372-a-linked-cluster-file-lost-its-credential.md)
- 3401 [A kept file let an engineer kill another user's actor](3401-a-kept-file-opened-anothers-actors.md)
- 3407 [`top` advised cancelling the wrong user's work, and charts hid an outage](3407-top-blamed-the-wrong-user.md)
- 3458 [A stalled log had its node evicted](3458-a-stalled-log-had-its-node-evicted.md)
- 3460 [A restart forgot a silent node](3460-a-restart-forgot-a-silent-node.md)
- 3461 [Two cancels denied a running job](3461-two-cancels-denied-a-running-job.md)
- 3550 [Keys are hidden from tasks](3550-keys-are-hidden-from-tasks.md)
- 3551 [A loopback name opened every interface](3551-a-loopback-name-opened-every-interface.md)
- 3557 [The web view said what was not so](3557-the-web-view-said-what-was-not-so.md)
- 3809 [A node that was the first process kept probes' zombies](3809-zombies-of-probes.md)

## Speed and its measurement

- 33 [The first second of sixty sessions](33-the-first-second.md)
- 34 [What a session still costs](34-what-a-session-still-costs.md)
- 45 [The Kestrel workload: its shape, and a check that the generator can afford](45-kestrel-workload.md)
- 46 [Counting all the CPU, and timing steps honestly](46-kestrel-measuring.md)
- 78 [Small costs in a Python process](78-small-costs-in-a-process.md)
- 85 [The debugger's cost in instructions](85-instruction-counts.md)
- 86 [Timing a cost of 3%](86-timing-three-percent.md)
- 87 [Where a task's time goes in 0.2.0](87-where-the-time-goes.md)
- 100 [Where a task's code lies](100-code-layout.md)
- 101 [Memory on a task's path](101-memory-on-a-tasks-path.md)
- 114 [One job, hop by hop](114-one-job-hop-by-hop.md)
- 180 [Measuring 0.4.0](180-measuring-0.4.0.md)
- 242 [Figures of earlier builds](242-figures-of-earlier-builds.md)
- 472 [What an unmarked task pays](472-what-an-unmarked-task-pays.md)
- 897 [What the fixes since 0.5.0 cost](897-what-these-fixes-cost.md)
- 1013 [What a launch costs](1013-what-a-launch-costs.md)
- 1074 [Measuring 3%](1074-measuring-three-percent.md)
- 1100 [One node on many cores](1100-one-node-on-many-cores.md)
- 1111 [What a session starts](1111-what-a-session-starts.md)
- 1112 [Steps on a saturated node: no gain shown](1112-an-alert-node.md)
- 1121 [One paused task slowed all the others](1121-gating-hooks-on-each-record.md)
- 1131 [An `await` with no other thread](1131-an-await-with-no-other-thread.md)
- 1132 [Fewer cold objects for each task](1132-fewer-cold-objects.md)
- 1141 [Fewer wake-ups, and an exact share at home](1141-fewer-wake-ups.md)
- 1182 [A profile-guided build, from a plain `pip install .`](1182-a-profile-that-pip-install-uses.md)
- 1183 [The faster task path against 0.5.0, as release builds](1183-the-release-builds-side-by-side.md)
- 1200 [Starts on spare CPU time: built, and no gain](1200-starts-on-spare-time.md)
- 1201 [Where a session's CPU goes](1201-where-a-sessions-cpu-goes.md)
- 1202 [An alert node, after all](1202-an-alert-node-after-all.md)
- 1203 [What sessions cost in the end](1203-what-sessions-cost-in-the-end.md)
- 1210 [The cost with no session, and what a session left behind](1210-the-cost-with-no-session.md)
- 1211 [Every feature timed, and a cheaper launch](1211-every-feature-timed.md)
- 1212 [Measuring 0.6.0, and why aims are missed](1212-measuring-0.6.0.md)
- 1213 [Figures of 0.4.0 and 0.5.0](1213-figures-of-0.4.0-and-0.5.0.md)
- 1265 [What recording costs in a release build](1265-recording-in-a-release-build.md)
- 2006 [The two promises of 3%](2006-the-two-promises-of-3-percent.md)
- 2704 [The Kestrel run after cells, labels, copies and the gate](2704-kestrel-after-cells.md)
- 2881 [What limits a large node](2881-what-limits-a-large-node.md)
- 3100 [The manual's figures of earlier builds, on one host](3100-the-manuals-figures-of-earlier-builds.md)
- 3101 [Measuring 0.7.0](3101-measuring-0.7.0.md)
- 3102 [The fine rules of the benchmark](3102-the-fine-rules-of-the-benchmark.md)
- 3160 [What the fixes cost the Kestrel run](3160-what-the-fixes-cost-the-kestrel-run.md)
- 3560 [What the later fixes cost the Kestrel run](3560-what-the-later-fixes-cost-the-kestrel-run.md)

## Scale

- 53 [What gives way first at 10,000 nodes](53-ten-thousand-nodes.md)
- 62 [Fifty machines, not eight hundred](62-fifty-machines.md)
- 72 [Going wide again](72-going-wide-again.md)
- 104 [Eight hundred machines](104-eight-hundred-machines.md)
- 173 [0.4.0 on 128 machines](173-0.4.0-on-128-machines.md)
- 241 [Eight hundred machines again](241-eight-hundred-machines-again.md)
- 1042 [The voters at 2,000 nodes, and a slow leader](1042-voters-at-two-thousand-nodes.md)
- 1072 [600 light clients kept forking](1072-many-light-clients.md)
- 1073 [Sixty catches kept every node busy](1073-a-standing-catch.md)
- 1150 [A slow start for jobs whose table is on its way](1150-a-slow-start-for-tables.md)
- 1151 [Rehearsing for a thousand machines](1151-rehearsing-for-a-thousand-machines.md)
- 1220 [Five hundred machines](1220-five-hundred-machines.md)
- 1221 [Far neighbours in a full cluster](1221-far-neighbours-in-a-full-cluster.md)
- 1222 [Two thousand joiners](1222-two-thousand-joiners.md)
- 1223 [Figures of 0.4.0 at scale](1223-figures-of-0.4.0-at-scale.md)
- 1231 [The bad days, on one host](1231-the-bad-days-on-one-host.md)
- 1232 [Thirty minutes under faults](1232-a-soak.md)
- 2603 [Counts, a deploy and spot machines in the benchmark](2603-counts-in-the-benchmark.md)
- 2620 [Cells](2620-cells.md)
- 2621 [Placing tasks where their processes and values already are](2621-placing-by-locality.md)
- 2640 [A node gets warm before it takes a client's tasks](2640-a-node-joins-warm.md)
- 2641 [A value comes once, and holds up no other client](2641-a-value-comes-once.md)
- 2642 [A bound on the tasks that wait](2642-a-bound-on-waiting-tasks.md)
- 2643 [Fork servers outlive an eviction](2643-fork-servers-outlive-an-eviction.md)
- 2644 [Libraries are imported ahead of a step](2644-libraries-ahead-of-a-step.md)
- 2645 [Why light clients kept forking](2645-light-clients-forks.md)
- 2720 [One gate before the debugger](2720-one-gate.md)
- 2722 [A scheduling group for each debug worker: not kept](2722-a-session-for-each-debug-worker.md)
- 2800 [Sessions started a fork server on every node](2800-sessions-started-fork-servers.md)
- 2801 [Where a step's time goes, and five crossings for `into`](2801-five-crossings-for-into.md)
- 2802 [No priority for debug workers](2802-no-priority-for-debug-workers.md)
- 2820 [A table goes down a chain, and to a cell of the right size](2820-a-chain-for-tables.md)
- 2821 [Lost members are not replaced at once](2821-lost-members-are-not-replaced-at-once.md)
- 2822 [A busy node reuses its processes](2822-a-busy-node-reuses-its-processes.md)
- 2842 [600 light clients, a soak, and a hang that was none](2842-six-hundred-clients-and-a-soak.md)
- 2860 [Where a task's CPU goes, and messages that are coded in place](2860-where-a-tasks-cpu-goes.md)
- 2861 [A doze only under load](2861-a-doze-only-under-load.md)
- 2862 [The memory gauge measured what had not changed](2862-the-memory-gauge.md)
- 2863 [A client forgets its sessions](2863-a-client-forgets-its-sessions.md)
- 2960 [Real machines, with cells](2960-real-machines-with-cells.md)
- 2961 [Beside a batch](2961-beside-a-batch.md)
- 2962 [The manual's figures of 0.4.0 on 800 machines](2962-the-manuals-figures-of-0.4.0.md)
- 3000 [The run at full size](3000-the-run-at-full-size.md)
- 3001 [The manual's earlier figures of scale](3001-the-manuals-earlier-figures-of-scale.md)
- 3060 [Stops came late on a full voter](3060-stops-on-a-full-voter.md)
- 3807 [Every request at ten times the width](3807-every-request-at-ten-times-the-width.md)

## The simulation and fuzzing

- 50 [The simulation, and what it found](50-simulation.md)
- 51 [The failure that was the model's, and the fault behind it](51-the-fence-and-finally.md)
- 76 [Fuzzing the parsers and the state machines](76-fuzzing.md)
- 91 [Storms: aiming the simulation](91-storms.md)
- 97 [The seeds that were not twins](97-the-last-seeds.md)
- 146 [Programs that never do the same thing twice](146-untidy-programs.md)
- 147 [What the untidy seeds found in the new design](147-what-the-untidy-seeds-found.md)
- 148 [The million, and what is left](148-the-million.md)
- 204 [Four panics](204-four-panics.md)
- 212 [The last odd seeds](212-the-last-odd-seeds.md)
- 265 [The second million](265-the-second-million.md)
- 357 [What more seeds found in the new state](357-what-the-random-programs-found.md)
- 398 [Seeds whose every wait has a known outcome](398-timed-seeds.md)
- 611 [What the seeds still find](611-what-the-seeds-still-find.md)
- 880 [Tracing every seed](880-tracing-every-seed.md)
- 885 [The last nine seeds](885-the-last-nine-seeds.md)
- 886 [A full count after the fixes](886-a-full-count.md)
- 1031 [The seeds that were not second copies](1031-the-other-seeds.md)
- 1032 [A count after moves, deadlines and surviving jobs](1032-a-count-after-the-new-features.md)
- 1241 [A count on the faster task path](1241-a-count-on-the-faster-task-path.md)
- 1272 [Actors in the simulation](1272-actors-in-the-simulation.md)
- 3650 [Tasks and actors that call, in the simulation](3650-tasks-and-actors-that-call-in-the-simulation.md)

## Checks from outside, and users' trials

- 55 [A check from outside](55-independent-check.md)
- 56 [What a fault may excuse](56-what-a-fault-excuses.md)
- 70 [A new user's trial](70-new-user-trial.md)
- 96 [Slow links, and a fourth check from outside](96-slow-links-and-a-fourth-check.md)
- 117 [A fifth check from outside](117-a-fifth-check.md)
- 159 [A new user's trial](159-a-new-users-trial.md)
- 160 [Teaching the checks about real programs](160-untidy-programs.md)
- 161 [The last check of 0.4.0](161-the-last-check.md)
- 262 [The last check from outside](262-the-last-check.md)
- 264 [Three gaps, each from one run](264-three-gaps-in-faults.md)
- 686 [Where the promises end](686-where-the-promises-end.md)
- 930 [An outside check of pauses](930-an-outside-check-of-pauses.md)
- 931 [The outside checks, repeated after the fixes](931-the-outside-checks-repeated.md)
- 941 [The fault run on starved cores](941-the-fault-run-on-starved-cores.md)
- 1090 [An outside check of zones, deadlines and the new clocks](1090-an-outside-check-of-zones-deadlines-and-clocks.md)
- 1091 [State, preloading and cancels, checked from outside](1091-state-checked-a-third-time.md)
- 1190 [An outside check of the faster task path](1190-an-outside-check-of-the-faster-task-path.md)
- 1191 [A check of actors, records and logs](1191-a-check-of-actors-and-records.md)
- 1240 [A check of actors, resources and logs under faults](1240-a-check-of-actors-resources-and-logs-under-faults.md)
- 1273 [Modin, Hamilton and other Ray idioms](1273-modin-and-hamilton.md)
- 1290 [The last outside check of 0.6.0](1290-the-last-outside-check-of-0.6.0.md)
- 1306 [A check of pauses beside deadlines and drains](1306-a-check-of-pauses-beside-deadlines.md)
- 1307 [A check of which code reaches a task, and of disks](1307-a-check-of-which-code-reaches-a-task.md)
- 1308 [Recorded runs, and reports from the work that is set aside](1308-recorded-runs-and-old-reports.md)
- 1309 [New testers try the fixes](1309-new-testers-try-the-fixes.md)
- 1512 [Six more testers](1512-six-more-testers.md)
- 1513 [Two tests met in a file named `rows`](1513-a-file-that-two-tests-shared.md)
- 1806 [A third six testers](1806-a-third-six-testers.md)
- 1807 [A test that grew with the tests before it](1807-a-test-that-grew-with-its-neighbours.md)
- 2007 [The last testers](2007-the-last-testers.md)
- 2029 [Four bugs that had only been read, and one that did not show](2029-rows-that-were-only-read.md)
- 2100 [The manual against the product](2100-the-manual-against-the-product.md)
- 2260 [Open bugs that had no test (open)](2260-open-bugs-that-had-no-test.md)
- 2262 [A second cancel of a user, `tempdir` and a wrapped error's code (open)](2262-three-more-small-differences.md)
- 2263 [A late start after a stall, and a drain that did nothing (open)](2263-a-late-start-and-a-drain-that-did-nothing.md)
- 2476 [The debugger's old leads](2476-the-debuggers-old-leads.md)
- 2700 [An outside trial of five rules](2700-an-outside-trial-of-five-rules.md)
- 2702 [An outside trial of copies](2702-an-outside-trial-of-copies.md)
- 2780 [The fault run on two cores](2780-the-fault-run-on-two-cores.md)
- 2925 [Old leads, tried again](2925-old-leads-tried-again.md)
- 2940 [An outside trial of 0.7.0's features under faults](2940-an-outside-trial-under-faults.md)
- 3002 [The last checks of 0.7.0](3002-the-last-checks-of-0.7.0.md)
- 3020 [What 0.7.0 promises, and what checks it from outside](3020-what-is-promised-and-what-checks-it.md)
- 3021 [The outside check of 0.7.0](3021-the-outside-check-of-0.7.0.md)
- 3080 [The evidence for the known issues that have no test](3080-the-evidence-for-untested-issues.md)
- 3089 [Halving the runtime's manual](3089-halving-the-runtime-manual.md)
- 3120 [A new reader follows the short manual](3120-a-new-reader-follows-the-short-manual.md)
- 3161 [The testers' scripts after the fixes](3161-the-testers-scripts-after-the-fixes.md)
- 3561 [What six more testers found](3561-what-six-more-testers-found.md)

## Tests and their reviews

- 162 [A review of the checks that 0.4.0 changed](162-review-of-changed-checks.md)
- 260 [A review of the checks that changed](260-review-of-changed-checks.md)
- 266 [Review of the last changed checks](266-review-of-the-last-changed-checks.md)
- 280 [A test that raced its own set-up](280-a-test-that-raced-its-own-set-up.md)
- 296 [Review of the checks changed since 0.4.0](296-review-of-checks-changed-since-0.4.0.md)
- 445 [Tests for the bugs that stay open](445-tests-for-open-bugs.md)
- 466 [The checks filled the disk](466-the-checks-filled-the-disk.md)
- 468 [A second review of changed checks](468-a-second-review-of-changed-checks.md)
- 565 [Two tests of holds failed under load](565-two-tests-that-failed-under-load.md)
- 731 [Tests that deleted a running node's files](731-tests-that-deleted-a-running-nodes-files.md)
- 751 [Which open bugs are new in 0.5.0](751-what-040-did-not-have.md)
- 896 [What the tests cost, and two that failed now and then](896-what-the-tests-wait-for.md)
- 940 [A third review of changed checks](940-a-third-review-of-changed-checks.md)
- 942 [Review of two rules of the fault run](942-review-of-two-fault-run-rules.md)
- 943 [Review of the last changed tests of 0.6.0](943-review-of-the-last-changed-tests.md)
- 1080 [A review of changed checks, and of issues that were dropped](1080-a-review-of-changed-checks-and-dropped-issues.md)
- 1242 [A review of the checks since 0.5.0](1242-a-review-of-the-checks-since-0-5-0.md)
- 1251 [The last rows with no test, and a twin's clock](1251-the-last-silent-rows.md)
- 1280 [Tests that failed now and then](1280-tests-that-failed-now-and-then.md)
- 1302 [A relay that knows who dialled](1302-a-relay-that-knows-who-dialled.md)
- 2080 [Checks that were made strict again](2080-checks-that-were-made-strict-again.md)
- 2081 [A review of the benchmark, the oracle and the store's tests](2081-a-review-of-the-benchmark-and-the-oracle.md)
- 2090 [A review of the changed checks](2090-a-review-of-the-changed-checks.md)
- 2200 [Two tests weighed the whole suite](2200-two-tests-weighed-the-whole-suite.md)
- 2220 [Two expected failures that were not strict](2220-expected-failures-that-were-not-strict.md)
- 2320 [A last review of the changed checks](2320-a-last-review-of-the-changed-checks.md)
- 2401 [Two failures by chance, both the product's](2401-two-failures-by-chance.md)
- 2410 [One process and two cores for each test file](2410-one-process-and-two-cores-for-each-test-file.md)
- 2530 [A review of the checks since 0.6.0](2530-a-review-of-the-checks-since-0.6.0.md)
- 2701 [A review of the checks since c660cc3e](2701-a-review-of-the-checks-since-c660cc3e.md)
- 2970 [A review of the checks since 3f245687](2970-a-review-of-the-checks-since-3f245687.md)
- 3041 [A caught task's test raced a cold start](3041-a-caught-tasks-test-raced-a-cold-start.md)
- 3042 [Tests for the open losses](3042-tests-for-the-open-losses.md)
- 3140 [A review of the last changes before 0.7.0](3140-a-review-of-the-last-changes.md)

## The code's structure, and its reviews

- 75 [What the code assumes, held against the sources](75-assumptions.md)
- 80 [A design review](80-design-review.md)
- 81 [A second review](81-second-review.md)
- 82 [A third review](82-third-review.md)
- 83 [A fourth review](83-fourth-review.md)
- 84 [A fifth review](84-fifth-review.md)
- 225 [The runtime's parts keep their own state](225-parts-of-the-runtime.md)
- 226 [The agent is a crate](226-the-agent-as-a-crate.md)
- 227 [Invariants, times, and failures by type](227-invariants-and-times.md)
- 261 [Old programs, new parsers, and the architecture page](261-upgrade-parsers-and-map.md)
- 1300 [Work that is set aside](1300-work-that-is-set-aside.md)
- 1303 [Fixes that were brought over](1303-fixes-that-were-brought-over.md)
- 2400 [Bringing back c4ba149a, by one merge](2400-the-merge.md)
- 3091 [A map of the mechanisms](3091-a-map-of-the-mechanisms.md)
- 3092 [A generated index, and the old names](3092-a-generated-index.md)
