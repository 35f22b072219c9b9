# An editor's hover could move a task

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0. A hover or a watch that began with `:` ran as a console command.

**Cause.** The adapter looked only at the text.

**Fix.** It looks at the request's context too. It rules those two out, and does not ask for `repl`, as the context is optional.

**Test.** `test_a_hover_is_never_a_command`.
