# Tasks disagreed on a string's hash

Subject: Pickles, errors and a script's values

**Found by** a model, trying other runtimes' bug reports on 0.4.0. A shuffle by `hash(key) % 4` counted about 230 customers for 100. One node disagreed with itself once it had a second fork server.

**Cause.** Each fork server drew its own hash seed.

**Fix.** All have one `PYTHONHASHSEED`, which is made from the cluster's authority. So nodes agree with no message, across restarts, and before they have joined. The node's environment or `env_vars` can still set it.

| option | verdict |
|---|---|
| A constant | Whoever feeds a service could then choose keys that all collide. |
| The client's seed | A process cannot read its own, and each client would need fork servers of its own, with no warm start. |

**What is left.** The client's own hashes differ from its tasks'. So do hashes that come from addresses: of a class, and on 3.11 of `None`.

**Test.** `test_all_tasks_agree_on_a_strings_hash`.
