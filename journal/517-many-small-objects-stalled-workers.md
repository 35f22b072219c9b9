# Many small objects of a library stalled each worker

Subject: Module state

**Found by** a model, testing from outside. With 20,000 `ip_network`s in a module, a worker used 15.7 s of CPU before its first task.

**Cause.** Each is an island, and loading one looked through all the others for those that share something with it.

**Fix.** The worker indexes those ties once.

**Test.** `test_many_objects_of_a_library_cost_a_worker_no_more_each`.
