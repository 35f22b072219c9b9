# `working_dir` obeyed a search tool's rules

Subject: Code, files and packages

**Found by** a model that read how folders are shipped. Files that a `.ignore` named were left out in silence, so a task's listing lacked them. 0.5.0 has it.

**Cause.** The walker's defaults are ripgrep's. The manual names only `.gitignore`.

**Fix.** `.ignore` and `.git/info/exclude` are off. A folder that relied on them can now pass the limit on code, which is a clear error.

**Test.** `test_working_dir_obeys_no_rules_but_those_of_gitignore`, which failed without the fix.
