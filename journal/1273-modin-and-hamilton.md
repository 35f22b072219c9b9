# Modin, Hamilton and other Ray idioms

Subject: Checks from outside, and users' trials

`alias_ray()` had never met a real library. Modin 0.37.1 and Hamilton 1.90.0 were run under it, on an embedded cluster. Neither is in the test suite, which has only their imports.

| what they needed | answer |
|---|---|
| `ray._raylet.ObjectRef`, `ray.ObjectID`, and `get_node_ip_address` from `ray.util` and `ray._private.services` | Aliases, and the address of the task's node |
| `get_runtime_context().runtime_env` | The process's variables |
| `init(_memory=, _redis_password=)` | Accepted, with no effect |
| Modin imports `ray.data.from_pandas_refs` as it starts | `ray.data` exists only once Modin is imported, and that function raises. Giving it to everyone was rejected: other libraries import it to learn whether Ray Data is there |

Twelve Modin operations on 2,000 rows then matched pandas: sums, maps, row and group applies, a group mean, a sort, a merge, a filter and others. So did `read_csv` and `to_csv`, which uses an actor.
Hamilton's graph adapter and its task executor gave the right totals. In both libraries `into` landed in the library's task, and a breakpoint stopped in the user's own function.
Neither needed a change to the runtime.

The namespace travels as an environment variable. A node that a client had started inherited it, and gave it to the tasks of clients that named none, so one name had two actors.
It showed as a test that failed once under load, and was first taken for a live actor losing its name. It depended only on the order of two tests. Each process now drops an inherited namespace.

About forty short probes of other actor idioms (model-written from memory of Ray, and not run on Ray) found these.

| idiom | outcome |
|---|---|
| `get_task_id()` in a method gave the actor's id for every call | It gives the call's, as a stop does |
| `__ray_call__`, `__ray_actor_class__`, `isinstance(it, ActorClass)`, `ray.cloudpickle` | Added |
| Generator methods, concurrency groups, `max_pending_calls`, `async def __init__`, `list_named_actors`, `util.multiprocessing`, and the context's actor name, worker id and assigned resources | Missing. Each raises, and the guide says so |
| `handle.__repr__.remote()`, `ActorClass[T]`, a bound `.remote` as an argument, and refs given straight to `asyncio.wait` | Each raises |
