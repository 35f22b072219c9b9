# A library's function was no patch

Subject: Module state

**Found by** a model, as what [1566](1566-a-partial-was-no-patch.md) left. `json.loads = orjson.loads` is of this kind, and so is the usual way to switch off `ssl`'s checks.

**Cause.** No value tells it from a library's own alias.

**Fix.** Where the program's text assigns, a function with another name or from another package travels by its name. A `partial` with arguments by position travels if no module could make it a second time.

**A wrong turn.** A module's `try: import fast; json.loads = fast.loads` then failed on a node without `fast`. What only imports assign is now left to them.

**Tests.** The last three in `tests/runtime/state_patches.txt`.
