# Paths inside other values kept the client's folder

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. With `working_dir`, `HERE` is the node's copy. `f"sqlite:///{HERE}/x.db"`, a set of paths and a dict's keys had the client's.

**Cause.** Only a string that began with `/`, and that steps lead to, was compared with the worker's.

**Fix.** So is a URL with `:///`.

**What is left.** Members of sets and keys of dicts, to which no step leads. Rewriting every string with the client's folder in it would also move the paths of outputs into the node's copy, which is not kept.

**A later attempt** gave a key or a member the node's path if the worker's own container had that. The expected failure passed. But `[size.remote(it) for it in m.SIZES]`, whose tasks look up the client's path, then raised `KeyError`. That program works today, so the change was dropped.

**Tests.** `test_a_url_of_a_shipped_file_is_in_the_nodes_copy`; `test_a_set_of_shipped_files_is_in_the_nodes_copy` is expected to fail.
