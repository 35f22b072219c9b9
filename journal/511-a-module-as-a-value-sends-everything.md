# A module that is used as a value sends all its globals

Subject: Module state

**Found by** a model's [review of changed checks](468-a-second-review-of-changed-checks.md). The test that an unread password stays at home had been rewritten around [that change](366-a-module-that-is-handed-on.md).

**Why both cannot hold.** The old test gives a module to `attrgetter("__dict__")`, reads a computed name, and wants the default. Flask's `from_object(settings)` and `vars(module)[name]` do the same, and want the client's value. The client cannot tell which names a library will read.
Refusing the read would stop the silent default, but it refused `from_object`.

**Outcome.** The old form is an expected failure, `test_a_module_that_is_used_as_a_value_leaves_unread_globals_at_home`. The old form of the error for a computed name now gives the right value, which "module that operator.attrgetter" checks.
