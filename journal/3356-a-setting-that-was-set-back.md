# A setting that was set back stayed as its import left it

Subject: Module state

**Found by** a model tester. A module chose `ROUND_HALF_UP` as it was imported, and the script then chose Python's default. Tasks gave 2.13 for 2.12. So it was with numpy's errors, warning filters, the recursion limit, and a variable that the script removed after an import's `setdefault`.

**Cause.** A setting at its default is not sent, and a worker undid an import's change only to settings that it had been sent.

**Fix.** Nothing sent now means the default, so the worker puts back what it had before that import. The client sends the removal of a variable that an import has set.

**What failed.** To send the removal of any variable that was there as an import ended broke four tests of [an earlier bug](2302-a-removed-variable-stayed.md), in which the script had set it and an import needed it.

**Tests.** The two programs "set back" in `tests/runtime/state_ordinary.txt`.
