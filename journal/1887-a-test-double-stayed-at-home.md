# Tasks made real requests under `responses`

Subject: Module state

**Found by** a model, as what [1406](1406-a-patched-method-was-dropped.md) left. Under `freezegun` they read the real clock.

**Cause.** What one library patches in another is neither a mock nor the program's code.

**Fix.** `doubles.rs` looks at the five places that responses, requests-mock, respx and freezegun replace, and goes by the globals of the function there. A worker gets a stand-in that raises in place of the request. `datetime.now` is native and can have none, so a task whose code calls a clock is refused before it runs.
To send the patch would not do: its answers are in the library's own globals.

**A wrong turn.** Like other patches of a class, the stand-in was put back after each import. That undid a double which a hook or a task had started. A model that tried the fix also found `datetime.time(12)` refused, so the arguments now count.

Each of the four real libraries was tried once. The tests use small models of two.

**Left.** Other libraries' patches. A rule for any foreign function would refuse programs that use tracing or gevent.

**Tests.** `tests/runtime/test_task_state_doubles.py`.
