# A `closed` flag travelled without its connection

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. After `if self.closed: self.open()` in the client, a task found `closed` false and the connection `None`. An expiry time did the same.

**Cause.** Of what an opener sets [beside its connection](508-connections-that-open-on-first-use.md), only flags that become `True` stayed at home.

**Fix.** So do those that it sets with the names `closed`, `is_closed`, `expires`, `expires_at` and `expiry`. All that it sets would include rows and settings. Other names still travel.

**Test.** "connection behind", in `tests/runtime/test_task_state_set_ups.py`.

**Open beside it.** A module's `requests.Session` that the client has changed loses the program's attributes, as its pickle leaves them out. No fix was tried. The worker's own session would lack the client's cookies, and adding the attributes to every such pickle could make objects unfit to travel that do so today.

**The fix was undone, and the bug is open.** A model showed that a ledger's own `closed = True` was false in a task, and that a task logged in again as the default user. Both were silent, where this bug raises. Its case is in `tests/known_issues/test_known_set_ups.py`.
"closed flag beside a connection", in `tests/runtime/test_task_state_set_ups.py`, keeps the ledger right.
