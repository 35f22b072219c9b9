# An editor's envFile was not read as a shell's

Subject: Front ends and debugged scripts

**Found by** a model's review. `$DATA_DIR/out` became `_DIR/out`. With `DB=test` in the file, `$DB` gave the editor's `production`.

**Cause.** The library that read the file ends a name at an underscore, and prefers the process's variables to the file's.

**Fix.** `dap/src/env_file.rs` reads it, and the dependency is gone. The library has no way to turn its replacing off, so it could not be kept for the quotes alone. A form that is not understood, such as `${A%b}`, is an error with its line.

**Tests.** Those in that file.
