# An editor's target goes by its call's text

Subject: Front ends and debugged scripts

**Left open** by [2002](2002-an-editors-target-went-by-a-bare-name.md). Step Into Target missed a function that a comprehension's or a lambda's variable named, and could not tell two lambdas apart.

**Cause.** The target's name was evaluated before the line ran, and compared with each launched function's names.

**Fix.** Each launch now notes the text of the call that made it, from Python's positions. If that reads `f.remote(...)` or `f.options(...).remote(...)`, it is the target exactly if the editor chose `f`. Any other launch goes by names, as before. Sending the target's column was rejected, as the editor offers each name once.

**Tests.** The three that were expected to fail in `tests/front/test_dap_places.py`.
