# `@remote` crashed Python 3.11

Subject: Workers and their processes

**Found by** a model, testing 0.4.0 from outside, by accident: a probe that made 100 closures died of `SIGSEGV`. About one definition in 700 did it.
In a worker every retry is a fork of the same server, so it crashed at the same place, and the job failed.

**Cause.** `RemoteFunction` has a `__dict__`. On 3.11 `object.__new__` tracks the object and then allocates that dict, which can start a collection. The object
is still all zeros, and a zeroed `OnceLock` reads as set, so `__traverse__` visited a null pointer.

**Fix.** The collector is off while the object is allocated, in the one function that makes them. A flag that makes zeros a valid state would have relied on the layout of
fields that nothing has initialised. The two other classes with a `__traverse__` have no dict, so nothing is allocated between their tracking and their first write.

**Test.** `test_the_collector_may_run_at_any_point_of_a_definition`. My first version only lowered the collector's threshold, and passed on 0.4.0: a dict that comes from Python's free
list starts no collection. It now uses that list up before each definition, and 0.4.0 dies.
