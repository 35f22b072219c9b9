# A step goes first

Subject: The marker, steps and `follow`

## The problem

A marked `wait` keeps the order that it would have had with no debugger, so it does not return while a quicker task is paused.
If the engineer steps over a `get` that depends on that `wait`, the step lands only when they resume the other task. The first
design let a step through only if the stepping task itself was waiting, or the followed result was in the list.

## Options

Only the last was built.

| option | verdict |
|---|---|
| While any step is slow, no `wait` in the job keeps its order | Stepping over a `sleep` in the quick task would make it lose. The pause would decide the race for no reason. |
| A count of steps that flows down the waits, as holds flow up | Exact and immediate, but every new wait, launch, retry and lost channel has to keep the count right, and a cancelled step has to withdraw it. |
| **Rounds of a search down the held waits, as in deadlock detection** | Chosen. It keeps no state but the last round seen. |

The session sends a round 50 ms into a step, and then at doubling gaps of up to 1 s. A step that lands sooner sends none. A round follows
only refs whose timers are stopped, through `get`s, arguments, returned refs and saved jobs. A `wait` that it finds with enough
results takes them.

## A followed result that is ready

Here the step waits for nobody in particular: any holder of the ref may read it. Urging them all would decide a race in one
holder while another was about to read anyway. So the search first tours the peers that borrow the ref, and ends at the first
holder that can still run. `test_a_step_that_can_land_without_it_leaves_a_race_in_order` is that case.

The tour cannot tell a holder that has dropped the ref, or will never read it. While such a task runs, the step waits, and says so.
