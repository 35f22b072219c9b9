# A replay lost a ref that a module kept

Subject: Module state

**Found by** a model, testing 0.5.0 from outside. 0.4.0 passes. After `rates.TABLE = hopstep.put(...)`, the replay of a task that read it ended with "lost its worker, or a ref that it needed".

**Cause.** A replay gives each ref a new id. It did that in the arguments and the function, where the state used to be. The state is now at the end of the code.

**Fix.** It renames them in the code too. A replay's children get that code, and so the same ids.

**Test.** `test_a_replay_has_a_ref_that_a_module_kept`.
