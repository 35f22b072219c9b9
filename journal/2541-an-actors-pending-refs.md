# An actor's pending refs, and a retry that waited for a lost node

Subject: Actors and resources

This entry is model-made. In each table only the last option was built.

## A detached actor that awaits an argument

It had no [will](2510-wills-and-confirmed-kills.md) until its ref arguments were ready, so it died with its owner.

| option | outcome |
|---|---|
| `remote` waits for the arguments, as `submit` does | It hangs if one of them needs the caller's next step, where Ray goes on |
| Its maker keeps it until then | It would have no name meanwhile, and would die with the maker |
| **The will lends the pending refs, and is replaced once they have values** | Built |

A node lends a client's ref in its own name, so such a loan would have been lost with the owner too. The will therefore names the client and its gateway, and the deputies borrow from that.
An argument whose own task is owned by the lost node is lost with it, as any ref is, and the actor then dies with that error.

## A second actor that is given a pending ref

A pending ref has one line of owners, so a second caller is only lent it, and an actor has no retry that could repair the loan.

| option | outcome |
|---|---|
| It joins the line, [as a client does](1940-a-client-joins-a-refs-line.md) | An evicted owner's receipt counts as a loss, so the first caller would lose the ref with the second's node |
| The loan names only the first caller's node | It can get there before the ref does, and would read as lost with no fault |
| **A second loan names that node as the one to turn to** | Built. Borrowers already keep a second owner, so it needs no new message |

**Left.** There is no such node if the first caller is a client, or has dropped the ref. Both cases stay listed, with a test.

## Seed 17591

Three of four nodes are evicted, and the last one loses a new instance's worker before that is ready. It had been put down to the simulation's short rest.
But that node was healthy, and its one dead worker counted as its refusal. So any retry in that place waited five minutes for the lost node.
Two mends were built, and neither is kept. Each left a retry's first failed starts out of the nodes that have declined it:

```diff
--- a/crates/runtime/src/owner/choice.rs
-            self.declined.push(node);
+            let is_excused = why == Failure::Crashed && self.failed_starts < EXCUSED_STARTS && !self.failed.is_empty();
+            self.declined.extend((!is_excused).then_some(node));
```

| `EXCUSED_STARTS` | result |
|---|---|
| 1 | The seed still breaks, probably as it then kills the next worker too |
| 3 | The seed passes, which confirms the cause. But the scene `a_node_that_once_failed_to_start_a_worker_is_asked_again_before_a_lost_one_is_waited_for` fails, as it has the task wait after two |

So the seed still fails the long test. It is a stall, and loses nothing. A count is the wrong rule: a task that waits for a lost node should ask the live ones again now and then. That was not built.
