# A new user's trial

Subject: Checks from outside, and users' trials

A model tried the product from the README and the manual, and opened the source only to mend what it met. It knew of a few gaps beforehand, and it
planted the bugs itself, so this shows that the ways exist and work, not that a person would find them.

## The set-up

Three nodes of two slots, a development build, Python 3.11, on a 32-core host at a load of about 90. The service has pydantic orders and legs with
`Decimal` and enum fields, a decorated `price_leg`, and a pandas rate table of 3.2 million rows (98 MiB) that orders pass to their legs as a ref.
One row has a negative fuel rate, and one has no price. Three credentials played the shop, the data team and the engineer on call.
The terminal ran in tmux.

| to find | how | the first time |
|---|---|---|
| A wrong value in one child of 400 | A post-mortem at the script's `assert`; `break tasks.py:35 if cents < 0`; `rates[rates.fuel < 0]`. Also `prices.index(min(prices))` and `into 317` | Found |
| One bad order in 10,000, and which | `s.catch("price_leg", raises=True)`, then `order.id` two frames up. Also in the terminal | Found: order 7,431. The other 9,999 were priced, in 15 s with the pause |
| A failure whose client and source had gone | `hopstep failures`, `debug --replay`, then `into` and `follow` | The bad row was found, but not its order |
| Who floods the cluster, and stop it | `hopstep top` named the team on its second line | It could not be stopped |

`describe`, `groupby`, `merge`, `query`, `info` and `model_dump_json` took 0.02 to 0.11 s where they were timed. `stop.value` brought the whole table home in 2.7 s.
`until`, `retval`, blocks, imports, scratch names and `save` worked as written.

## What got in the way, worst first

### A flood could not be cancelled

Each top-level call is a job, so the flood was 5,000 jobs, and `cancel` took one id.

| option | verdict |
|---|---|
| List the jobs and cancel each | Two surveys of every node for each job, and a listing ends at 10,000. Not built. |
| Send the list of ids to every node | 3 MB to each of 800 nodes for a full client. Not built. |
| Cancel by client, and turn a user into clients | A client that has gone costs a 4 s wait, and a user can have hundreds. Not built. |
| **Each peer matches the client or user itself** | Chosen: three surveys, whatever the size. |

A client blocks at 200,000 tasks, so a bare cancel would only let its loop launch the next 200,000. The order therefore also covers what
that client or user launches for 5 s, as a job's does. The price is that an honest rerun within those seconds is cancelled too.

With a loop of 300,000 calls beside production, `cancel --user` ended 205,315 jobs in 1.3 s, and the rest of the loop ran out within the 5 s.
Production went from 593 to 1,284 tasks a second. That is one run. A loop that goes on for longer floods again, and needs its credential revoked.

### A past failure did not say which order it was from

Only the task in which an error began was kept, and a leg does not know its order. Sending the top-level call's arguments with every child would
charge the tasks that succeed. So a job's top-level task is now kept too when it passes an error on, though not listed. `failures TASK` shows its call, and
`--replay JOB` runs the whole order, stops in the leg, and has the order one `up` away.

That alone would replay only by luck. The order never reads the table, so its node need not have it. The leg's failure does, and a replay now fetches what it
lacks from other kept failures. It first asks who has a value and then asks one of them, as 400 legs may have failed with the same 100 MB.

### Smaller things

| what | now |
|---|---|
| `top` said that `price_order` was failing, while `failures` listed `price_leg` | It names the function in which errors begin |
| `catch air.price_leg` was silent, because another `price_leg` ran | A node knows only bare names, so the worker reports a dotted one. An idle function of the right name gets the notice too |
| An editor could not replay | `attach` takes `replay` |
| `into` on 400 launches printed 100 rows over its own instruction | 20 rows, and a pointer to conditional breakpoints |
| Stepping off the end of a replay was an error about clients | The replay just ends |
| A withdrawn catch's bad condition came late, as "breakpoint 2" | It is dropped |

## What is left

- **An expression cannot read a ref.** In an order's frame the table is only a ref, and `p` shows `<DataFrame>` or its size. One has to step into a task that has it.
- **A job that catches its child's error** keeps no top-level call, so that failure still does not name its order.
- **A catch cannot judge a property**, such as `leg.tonnes > 5`. It says so, and `leg.kg > 5000` works. A fork for each production task would cost milliseconds.
- **A condition on a pandas row**, such as `row.fuel < 0`, forks at each hit, and says so.
- **A wrong value that raises nothing** can be caught in production only by the call's arguments, not by its result.
- `stop.value` of a pydantic model needs its module at home. `failures` and `top` are not commands at the prompt.
