# Three ways in which a task still had another package than its client

Subject: Code, files and packages

**Found by** models ([1886](1886-indirect-dependencies.md), [2260](2260-open-bugs-that-had-no-test.md)).

**What a package requires** had to agree only in a major version below 20, so that two installs a month apart would not refuse each other. But numpy below pandas can change an answer in a minor version, and tzdata in any release. The manual has always asked for the same versions, so there is now one rule for every package: major and minor. Clusters that have drifted get `VersionMismatchError`, which names `allow_versions`. A test asked that another year's version with the same text refuse no task. Only a digest of every file could allow that, and a real release always changes one, so that test now allows the package. The list has a new mark in the bundle, so a job that 0.6.0 saved is compared as before.

**A distribution with several packages in a namespace** was known by its first. It is now known by each of its outermost modules.

**An edit in place, deep in a preloaded package,** changes no folder's date. A fork server now notes the inode and date of each module that it has, and each new worker looks at them once. That is one `stat` for each preloaded module.

**Not built: a dependency that nothing declares,** or only an extra does. The client could send all its installed versions, and a worker refuse any far import. But a preloaded library has made its imports already, and nothing says whose they were. To refuse every preloaded library then would refuse all programs for a `setuptools` that a `.pth` file loads. `test_a_far_version_of_an_undeclared_dependency_is_refused` is still expected to fail.

**Tests.** `tests/runtime/test_preloads_fit.py`.
