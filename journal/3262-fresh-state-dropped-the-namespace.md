# Fresh module state dropped the namespace

Subject: Actors and resources

**Found** by a model tester. With `module_state="fresh"`, a task's `get_if_exists` made a twin, and one item was sold twice.

**Cause.** The namespace travels as an environment variable, and that mode sends none.

**Fix.** It is sent beside the set-up hook.

**Test.** `test_fresh_module_state_keeps_the_namespace`.
