# A preloaded library missed an item that was stored before its import

Subject: Module state

**Found by** a model, as what [1555](1555-a-preloaded-library-is-checked.md) left.

**Cause.** Only the addresses of globals were compared.

**Fix.** So are those of the items of a dict, a list or a set of up to 1,000.

**Left.** The order of two plugins. A server for each order would cost a warm start to any two clients that import numpy and pandas the other way round. That was not built.

**Test.** "container", in `tests/runtime/test_preloads_fit.py`. Those tests start 25 workers again.
