# Programs that never do the same thing twice

Subject: The simulation and fuzzing

## The problem

At 0.3.0 the simulation broke a rule in 12 of a million seeds, and gave no client a wrong value. Yet programs of twenty lines got wrong answers and
second copies from one kill, or from none. The simulated programs were too tidy: every retry made exactly the calls of its first attempt, in the same order.
The oracle also excused whatever the design was known not to do, such as a copy of a task whose ancestors had ended before an attach.

## What the programs do now

| a real program | in the simulation |
|---|---|
| passes a time, a uuid or a seed | a large integer among the arguments, which differs in each run of the launcher |
| passes a small random number | an integer from 1 to 6, so that no rule can tell it from real data |
| launches a closure | a group of functions that each run of the launcher defines anew |
| builds a dict from a set | a real pickle of a dict, in one of two orders, which goes into the result |
| passes a set | the same, but the two calls are equal |
| puts a table with its load time, or passes on a result that holds one | a value that names the run that made it |
| launches in `as_completed` order | two or three launches of one function, in the order in which their inputs end |
| waits on futures | one wait for each ref, of which the first to be answered wins |
| gives up on a slow result | a `get` of 1 s, on a task that needs a child of 20 ms and one of 3 s |
| calls `submit`, with or without a key | from tasks too |
| raises while its children run | a first attempt launches, works for up to 300 ms, and raises |
| is suspended | a client is frozen for 16 to 45 s |

A client now waits inside `marking()` only for work that it launched there. Before, it did so for any job that might later be caught, which hid a lost race.

## How a wrong answer is seen

With noise, no value is known beforehand. I weighed two ways to judge one.

| option | verdict |
|---|---|
| A result echoes its call's noise, and each reader compares that with its own launch | Not built. A task below a lost attempt may rightly read the retry's value, and a returned ref is read by a task that never saw the launch. |
| **The noise of each call is one more source of a value** | Chosen. The oracle already followed which run of each task an answer rests on. The launcher and the callee now each add what was drawn, and an answer that rests on two draws for one call is wrong. It took 30 lines. |

## Rules that changed

Each follows a change in the promises. None is looser, except the first.

| rule | before | now | promise |
|---|---|---|---|
| a pause decides no race | a stall that only a pause had led the task into was no excuse | any fault on the fast task's machines is, if it lasts half the lead | 4: faults are not taken out |
| the same | harm counted from the waiter's start, and all of it once a fault was under way at the pause (9a6996b) | it counts from the fast task's launch, and not if it lies within that task's pause | 4: pauses are taken out |
| the same | only `wait`, in marked work | futures too, and a client's `wait` on a caught task | 4 |
| a pause lets no late result meet its deadline | | new | 4 |
| a call never gets another call's result | | new | 3 |
| a paused task is never duplicated | excused after an attach if an ancestor had ended, and on any peer that had lost the session | a launch from the same place in the program is a copy, whatever its arguments, while the stop is shown | 3 |
| no breakpoint is passed in silence | read the session's orders to nodes, and excused all work done in vain | sees only lines, stops and events. A task of which `breakpoints_kept` was said has no excuse | 5 |

## On the old design

The simulation of 1fbe639, built with the runtime and session of 0.3.0 (857a366). A seed counts under the first rule that it breaks.

| fault | of 100,000 seeds | of 30,000 storms |
|---|---|---|
| wrong answer: a closure | 88 | 128 |
| wrong answer: a dict's order | 43 | 51 |
| second copy: a time or a random number | 241 | 454 |
| second copy: a keyless `submit` | 122 | 256 |
| second copy: below a closure, a dict or a set, cause not traced | 84 | 165 |
| second copy: none of those, after an attach or a catch | 24 | 121 |
| second copy: none of those, with the client away | 136 | 112 |
| second copy: any other | 12 | 68 |
| a breakpoint passed in silence | 639 | 1,163 |
| a race, in a task with futures | 991 | 155 |
| a race, in a client's `wait` | 15 | 0 |
| a deadline met thanks to a pause | 320 | 57 |
| a hang, or a timeout of 24 s | 152 | 141 |
| other | 6 | 12 |
| **all** | **2,873** | **2,883** |

That is 29,000 in a million seeds, where the tidy programs gave 12. The commands were `run 100000 --from 500000000` and `run 30000 --from 1500000000`.

The hangs that I read need no debugger. A task that calls `submit` with a pending ref kept its slot, which the ref's own task needed.

## Where the model was wrong

My first 10,000 seeds had 603 failures, and about half were the model's.

- A closure's task never defined the functions that it launched, so their code was lost.
- `into` chose a saved job after it had been sent. The real tracer chooses first.
- A saved job's result was passed on as a ref, which the API does not allow.
- A breakpoint counted as set in a task that an attach had only just reached.
