# A third review

Subject: The code's structure, and its reviews

A model-made review, by a model that wrote none of the product, of what the [first](80-design-review.md) and
[second](81-second-review.md) skipped.

**Read:** all of `net` but part of its credentials; `benchmarks/`; the simulation's oracle, world, network, faults, engineer and fleet.
**Not read:** the simulation's workers and scenes, and most of its generator.

I found no way for a channel to lose, repeat or reorder a batch. The bugs were all in the layers around it, which could make a live
peer look dead. Each was found by reading, and has a test on sockets that fails without its fix.

## A slow link silenced its own channels

A link was one queue of up to 32 MiB, which takes 27 s at 10 Mbit/s, and a channel is lost after 15. So a client that sent 2 MiB to each
of 16 nodes, or read as much, lost the channels at the back, and their tasks would be retried.

My first test passed on the old code. The guest blamed its gateway for the silence and moved, and each move put fresh pings at the head
of a new connection. With only one node in reach, as from a laptop, it failed in both directions.

| option | outcome |
|---|---|
| Let pings overtake data | Not built. A ping says how far its sender has got, so it would report a gap and have a window sent again. |
| A longer grace time | Not built. It moves the limit, and slows every real loss. |
| Channels take turns of 64 KiB, once 256 KiB are waiting | Built, and not kept. A lone large value pays a copy: 100 MiB there and back took 757 to 810 ms, against 670 to 837 before. |
| **The same, once more than one channel's window is waiting** | Kept. 687 to 1,216 ms, against 791 to 934 in alternate runs on a host with a load average near 40. That shows no cost, and could hide one. |

A guest whose own link is full no longer looks for another gateway. On a real cluster of 16 nodes, through a proxy of 10 Mbit/s, 16 tasks with
2 MiB each and no retries ended right in 28 and 26 s. A round of turns still grows with the channels: by arithmetic, about 280 busy ones
reach the grace time at that speed.

## Detours needed new connections

The [backbone](60-a-warm-backbone.md) exists because a first packet can take seconds. But when a contact froze, the way round it was a
random neighbour, and among 800 nodes only about one in ten of those has a link to the target. The test opens the backbone of 48 nodes,
lets no new connection through, and freezes five contacts. The session suspected a live node.

There is always a second warm way, and it needs no message to find: the target's own contact in our group, which anyone can work out
from the ids. Relays with both links now come first. After a failure they get half of the tries.

Slow connections also made more of themselves. Each waiting path tried another relay every 700 ms, and each try was a dial.

| a node with 50 peers that do not answer, among 800 members | links after 5 s, three runs |
|---|---|
| before | 237, 235, 239 |
| detours may open 32 links at once, and then 8 a second | 143, 143, 143 |

I chose a rate over a limit on open dials, because a dial to a frozen node holds its place for 10 s.

## A guest in two places

A gateway lists a guest until its link has been silent for 15 s, so one that has just moved is listed twice. The last entry always won, and
a gateway always believed its own. A node that had not yet heard from the guest could try the dead route until it gave up. It now tries
whichever listed route it is not using. My first two tests of this passed too: one node had no stale route to begin with, and the other was
saved by [asking around](12-gateways-and-suspicion.md#two-guests-that-move-at-once).

## Benchmarks

| how often a "95%" interval held the truth, in 2,000 trials of normal noise | 3 rounds | 7 | 12 | 16 |
|---|---|---|---|---|
| the bootstrap | 76% | 88% | 92% | 92% |
| **Student's t** | 94% | 95% | 95% | 95% |

The cost of sessions in 0.2.0 was published from 7 rounds. Its table also set two medians that were 23% apart beside a cost of 8%. It now
shows the geometric means, whose ratio is the cost. The script divided by zero on its first default size.

`power_cut.py` could verify the last round's jobs again if none were saved. `scaling.py` could count time after its load had ended.
`wide.py` kept the times of a case that failed. These three were changed by reading, and only their normal paths were run.

## The oracle

At ba3d97a it passed more than the promises allow. They have been [narrowed since](56-what-a-fault-excuses.md#the-same-in-the-simulation).

| rule | excuse |
|---|---|
| A step ends within 5 s | A frozen target stopped counting at its eviction, after 3 s, so the rule could hardly fire for one |
| A paused task is never ended or copied | Any lost channel of its session, at any earlier time, or of its node since it began |
| Errors have a cause | Any fault at any earlier time, whichever machine the error names |
| Other timeouts fire | Any fault from 24 s before the wait until the end of the run |
| No timeout or race is decided by a pause | Trouble on any peer, or any silent client |
| A ref never changes | Every read below a repeated launch, after any fault and any pause |
| The old attempt never moves | Unless its retry had already begun |

## Files that people edit

`cluster.json`, a credential, a file of debugger commands, a script, a module and a shard's report were each saved again in 11 to 46 ways:
other line ends and encodings, stray space, comments and so on. None was misread. `bench --merge` did not name the file that it refused,
and crashed on one with a missing key.

## What was left

- **A guest keeps no spare link.** If its gateway freezes and a new connection takes over about 2.5 s, a session suspects the nodes that it
  watches. This is from the timers. [109](109-links-after-an-outage.md#a-spare-gateway) timed the search, and built no spare.
- **Up to 64 nodes there is no backbone**, so there a relay may still have to dial.
- `a_killed_node_is_suspected_before_its_silence_would_tell` failed once among the other socket tests on a crowded host, and then passed
  600 times alone. The cause is not known. Another test may have taken the dead node's port.
- `link.rs` held both one connection and the table of them, and `mesh.rs` held detours too. Both are split. No logic in these parts is written
  twice, except that two benchmarks each parsed the metrics, until 8200e08.

## Checks that changed after d8ecc0c

A model-made check, by a model that wrote none of the changes, of the tests and the simulation up to f93e87f. The oracle's verdicts come from
reading: no seed was replayed. Commits that only add tests, or remove one with its feature (99e7177, db1cbf0), are left out.

| commit | change | verdict |
|---|---|---|
| 2002009 | A lost machine's 5 s count from the pause, if that is later | Sound. No stop can be reported lost before it exists. |
| d83e5d3, 5ffb7d7 | The fence ignores a pause that its node has not read of | Sound. No session can hold that stop, so it is a running attempt. |
| 67864b7 | A release after a lost channel is not the order that had failed | Sound, as a developer's order always has a deadline and a release has none. Any earlier loss of the channel counts. |
| 1d5f2e8 | Only the attach of the session that shows a stop counts | The old check was wrong. As before, an attach by `catch` or `follow` has no time, so any lost ancestor excuses its twin. |
| 24dec86 | A stop may pass if it is reported to be in another session's job | Sound. The report must name the task. |
| 26738f4 | A passed stop is blamed only if its result was waited for | The old check was wrong about strays. **The new one is weaker:** it needs a `get` by the parent at every level, so it misses work that is read as an argument, through a returned ref or by `wait`. Its excuse for a lost session is stricter. |
| af72d0f | Nor in cancelled work, or if the session says that it runs on | The old check was wrong. **The new one is wider than it need be:** the report excuses a stop with no fault at all, and a cancel that comes late leaves a value that is read. |
| c6b31cf | The full disk test waits a second, and needs an open store | Stricter about the store. **It no longer submits in that first second.** With no wait it passed 6 of 6. |
| a3cce5a | An engine test acknowledges an edit before it expects its stop | Sound. It expects the same stop. |
| e7c27a5 | The test of the reserve uses spread tasks | Sound. It asserts the same, and `test_spares.py` covers tasks that stay. |

The first two in bold [are mended](56-what-a-fault-excuses.md#the-same-in-the-simulation), and 8bd1a0a tests the full disk at once again. [The promises](../tests/promises/README.md#slow-and-lossy-links) state both allowances on bad links: 8 s beside a flaky machine, and 2 s for news of a pause.

### Clocks on 800 machines

Two records broke the rules on standing still and on sharing a process, by rows that lay 101 to 202 ms before the resume or detach.
A child starts after its parent and a row comes before its job's answer, which bounds most of these nodes' offsets to about 10 ms, without
assuming that a pause holds. Nodes were up to 0.2 s behind the recording machine, and the rules allow 0.1 s.

| record | rows blamed | proven to follow the command | the rest, at the earliest | other rules broken, once corrected |
|---|---|---|---|---|
| voters overloaded | 16 | 12 | 3.4 ms before it | four |
| the later one | 54 | 39 | 8.5 ms before it | none |

"Measure each machine's clock for the outside record" is sound. It shifts a node's rows by the least offset that its readings prove, and widens no
allowance. With offsets chosen that way from the causal bounds, the later record breaks no rule. The measuring itself was only read. The times of
faults are not shifted, so they must be given by the recording machine's clock.

Overload does not excuse all of the first record. Sessions reported three voters lost that kept starting tasks and were never evicted. And one race was
lost after the detach, while the quick task's machine wrote no row for 2.6 s. That fits a limit of the time, [since removed](105-a-stall-in-a-race.md), which
a freeze of 2 s showed in 3 tries of 3. An undebugged run would probably have had the right answer.

## Checks that changed after 0a84c82

A model-made check, by reading, of each commit up to a1ac37d that changed a line of an existing test or rule. Its author wrote none of the product, but did write the
[narrowed rules](56-what-a-fault-excuses.md#the-same-in-the-simulation), so those commits, with 46bb3d1, have had no second reader. Commits that only add cases or share a helper are left out.

| commit | change | verdict |
|---|---|---|
| 6bae021, 22d61ca | No excuse for a twin with refs in its arguments, or for a second value after a lost channel | Stricter. |
| 1ee4515 | A fault after a pause excuses no race | Stricter, and it adds a shorter race. |
| 70fdd48 | A paused task is taken back until its eviction, not once | Stricter. |
| 2fe9c65 | A scene's executor answers in a new message | The same assertions. |
| 0d64107 | A scene's stray is launched before the attach | The same assertion, in a case that can happen. |
| ad9a492, 64756d0 | Tests of a removed message and of a removed wait are replaced | Sound. Each old case has a new one, and there are more. |
| f7365c4 | A step whose node gets no word fails after 3 s, not 1 s | It follows the product, within the promised 5 s, and adds the case that succeeds. |
| 1aedbda | A task that keeps meeting an alias runs four times, not three | It follows the product. It is still bounded, and now says what each run is. It was not changed in a commit of its own. |
| f362742 | A returned ref's reader waits for a stopped client | As strict about the value. It gives up that the reader runs meanwhile, which no promise asks. |
| 8e05614 | The fence ignores an interrupt behind a release | Sound where the release was itself checked. The release of a pause that no session saw is not, as before. |
| 6bbc17b | A cancelled task may return refs; a wait after a pause is timed from its task's start | The first is sound. **The second was wider than it need be:** a pause that came after the wait began counted too. It is narrowed, and no seed of 200,000 needed the width. |

## Six commits that loosened the oracle

A model-made check, by a model that wrote neither the product nor these commits. Each excuse was held against the promises and their stated limits.

| commit | excuse | verdict |
|---|---|---|
| 46bb3d1 | The end of an attempt on a machine that was evicted before a step does not start that step's 5 s | Sound. The step means the retry. |
| 7359a05 | A long timeout may fire while the job's client is silent | **Too wide:** one tick of silence excused 24 s. It now takes 12 s, as other harm does. |
| | A timer counts anew from any harm to the machine of a task that has ever paused | **Too wide.** There must now be harm within 1 s of the pause's end. |
| | A timer counts anew from its own task's pause | Sound, by the third promise. |
| ccc40dc, b77551e | For marked work that has not left its owner, a timer counts anew 2 s after any harm to its machines or session | **Too wide, and no stated limit.** The 2 s are a lost session's last word, and now need a lost channel to it. The manual now says that such work holds timers. |
| 1566004 | A paused task may end once its machine was silent to its session and another peer | No promise allows it. 434396b had already removed it. |
| | An evicted machine's timers need not fire for a task that has paused | Sound. Its work has been replaced. |
| | No timer need fire beside an `into` that has not landed | **Too wide, and no stated limit.** It covered every timer of the parent. It now covers those on the chosen child, and the manual states it, with the 2 s that a cancel waits for a step. |
| b77551e | A wait is timed from its task's start only after an earlier pause | Stricter. |
| 07d8636 | A catch's match does not shorten the record of another run's pause | Sound. The old record was wrong. |

With the four narrowings, 100,000 seeds and 110,000 storms broke no rule on timers, with the product of 65cd99f. Two storms broke rules that were not changed, and were not traced:
1000101891 (a pause decides no race) and 1000102726 (a step fails only for a reason; [since traced](116-late-news.md#the-others)). Two excuses are still coarse in time: once there is harm at a pause's end,
or a lost channel to the session, later harm counts too.

## Checks that changed after 2b8fc36

A model-made check, by reading, by a model that wrote neither the product nor its tests. No seed was run. Commits that only add cases are left out.

| commit | change | verdict |
|---|---|---|
| 5d8cd2f | Four excuses for timers are narrowed | Stricter. |
| 14c46da | A simulated host's clock is set before its runtime wakes | Sound. It mends the model, and changes no rule. |
| b1dcc15 | A hundred plain seeds replace five rare ones | Sound. The five no longer named their runs. |
| b5bb7f9 | A test's loop becomes a function | The same assertions. |
| e59e134 | An engine test answers a second round before a stop is let go | It follows the product, with the same assertions. It was not changed in a commit of its own. |
| 151af13 | An engine test expects an offer back at once | Stricter about the offer. **Looser about the stop,** which now has a second to be shown, where it had to come with the nodes' answers. That is within the promises. It was not changed in a commit of its own. |
| 65cd99f | A hold's half second counts from the report of an ancestor's timeout | Looser by up to 0.5 s, on lossy links alone, and made after the run that broke the rule. It is within the stated limit, as a result could not have left earlier. Its new case for task timeouts is stricter. |
| 9a6996b | A race is not blamed on an ended attempt's pause, or on a pause during a fault | The old check was wrong. **The new one is wider than it need be:** any harm in the 125 ms before a pause makes every later fault an excuse for that race, and not only that one. |
| 9366ab9 | Plans have tasks with no retries; a paused one must not fail; fewer twins are excused | Stricter for every old plan. **The new tasks are judged too loosely:** one that is not paused may come back as crashed with no fault at all, and its runs are not counted. Any harm to a paused one's line before its stop excuses its failure, however long before. |
| fb7d727 | Such a task may come back as crashed only after harm to its own machines, an ancestor's, or those that supplied its code | Stricter, and it closes the first gap of the row above. Any earlier harm counts. |
| e77bc99 | A scene's set-up and a test's options are shared | The same assertions. |
