# A detached actor's will as a saved job (open)

Subject: Actors and resources

This entry is model-made.

**Problem.** [A will is only in memory](2510-wills-and-confirmed-kills.md), so a stop of every node ends each detached actor. Its state would be gone in any case. What is lost is the call of its constructor, and `get_actor` then raises.

**The attempt** was the smallest form of the only design that outlives such a stop: a saved job for each actor, written as a user would write it.

```python
@hopstep.remote(num_cpus=0, max_retries=-1)
def keep(name):
    actor = Clerk.options(name=name, get_if_exists=True).remote()
    while True:
        try:
            hopstep.get(actor.greet.remote())
        except ActorDiedError:
            return
        except ActorUnavailableError:
            pass
        time.sleep(0.5)
```

It ran once, on three nodes with two such actors. One actor was killed, and then at once every node was.

| actor | after the nodes had started again |
|---|---|
| The live one | It answered after 1.9 s, and no `get_actor` failed meanwhile |
| The one whose `kill` had returned | **It was alive again** |

So the store brings an actor back in good time, but a `kill` must not return until the store has forgotten the will. The same holds for each restart that counts against `max_restarts`.

**Why it stops there.** These were only reasoned.

| option | cost |
|---|---|
| The same in the runtime, with a `kill` that waits for the store | `kill` hangs whenever saving waits, as for an operator's word or a witness, which is when one wants it. A restore revives actors that were killed since the backup |
| A table of wills in the store | The same, and a new stored format |
| Deputies write their wills to their own disks | One that was down during a `kill` revives the actor if it starts first |

Each puts a wrong answer or a hang in the place of an explicit error. `test_a_detached_actor_is_restarted_after_every_node_has_stopped` is still expected to fail.
