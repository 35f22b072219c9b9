# A patch of a library's method or constant reached no task

Subject: Module state

**Found by** a model that tested the client from outside. Under `mock.patch("pathlib.Path.unlink")` the task deleted the file. Patches of `requests.Session.get` and `smtplib.SMTP_PORT` were dropped too.

**Cause.** A launch looked for mocks and the program's code only among the globals of the libraries that the task names.

**Fix.** `state/patches.rs` also looks into the libraries' classes in reach, with their bases. That goes by the value, however it got there.
No value shows that a constant is a patch, and no reach leads to a method that only the library calls. For those, the names that the text gives to `patch` or `setattr` say where to look.

A worker puts a class's patches in place again after each import, or an import that wraps a method would wrap it twice. A patch that the task's own code makes is the worker's own, for the same reason.

**It caused a bug,** which a model found in trying it. A set-up that patched by `setattr` with a computed name, or by `mock.patch(...).start()`, was not seen to. The worker wrapped the client's wrapper, or recursed. Both now count as the task's writes.

**Still open.** What one library patches in another, as `responses` and `freezegun` do, does not travel.

**Tests.** `tests/runtime/state_patches.txt`.
