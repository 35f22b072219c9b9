# An upgraded package stayed old in tasks

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). After an upgrade on a running node, tasks ran the old version and passed the check of versions, which reads the disk.

**Cause.** The fork server looked for changes only after it had forked, and only in its environment's own `site-packages`.

**Fix.** The worker looks, as part of [its check of preloads](1555-a-preloaded-library-is-checked.md), before it loads anything. That covers a worker that was forked ahead too. It compares every folder of installed packages on `sys.path`, and each preloaded module that lies elsewhere. The server's own check is gone.

**Left.** An edit in place, deep in a package, changes no such folder. A worker that is already running keeps what it has imported.

**Test.** `test_a_new_client_gets_the_upgraded_package`.
