# A changed msgspec struct failed its tasks

Subject: Module state

**Found by** a model that tested the client from outside. After `settings.fuel = 2` on a module's `msgspec.Struct`, the task raised `TypeError: can't apply this __setattr__`.

**Cause.** The worker filled its own object by `object.__setattr__`. Python refuses that if a native base has its own.

**Fix.** It calls the field's descriptor, which also serves a frozen struct.

**Test.** "fields of a msgspec struct" in `tests/runtime/state_changes.txt`.
