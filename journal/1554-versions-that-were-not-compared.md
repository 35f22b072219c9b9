# A package passed the check of versions under another name, or with no metadata

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). The client had one package at 4.10, and the node the same module at 3.4 from another. The task ran 3.4.

**Cause.** The worker looked up the client's name, found none, and let the module be imported as one that the program might do without.

**Fix.** It then compares with whichever package provides that module. A system's packages are known by `top_level.txt`. With no metadata at all, the version is a digest of the module or its `__init__.py`.

**Left.** Indirect dependencies. To compare all that the client has imported would refuse clusters that differ only in such packages as `certifi`, whose minor version is a month. That was not built.

**Tests.** `test_a_far_version_under_another_name_is_refused` and `test_a_package_with_no_metadata_is_compared_by_its_text`.
