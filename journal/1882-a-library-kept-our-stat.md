# A preloaded library kept our `os.stat`

Subject: Module state

**Found by** a model that tried [1555](1555-a-preloaded-library-is-checked.md). An object that held a library's `from os import stat` had no pickle.

**Cause.** The fork server put a wrapper in `os` during its imports.

**Fix.** It wraps the native function inside the one object. That changes the object's hash, so it is added again to `os.supports_fd` and its like. To mend the libraries' globals afterwards would have missed defaults and closures.

**Test.** `test_a_preloaded_library_has_the_real_stat`.
