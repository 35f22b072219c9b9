# More differences in shipping and logs (open)

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. No fix was built, and the last column is reasoned. Each test is expected to fail.

| how it shows | cause | test | why it is left |
|---|---|---|---|
| A path in an import's `ConfigParser` is the client's on another machine | Not traced. Likely, the object travels whole | `test_a_path_in_a_librarys_object_is_the_nodes` | It would change which objects of any library travel |
| A late import gets the `working_dir`'s module, and not the one beside the script | Its modules come first | `test_a_working_dir_does_not_hide_the_module_beside_the_script` | Programs may rely on that order |
| A `working_dir` lacks its empty folders | A bundle has only files | `test_a_working_dir_has_its_empty_folders` | It would change a stored format |
| `pkgutil` does not list `fuel-fee.py` | Only words are modules' names | `test_a_packages_listing_has_a_module_with_a_hyphen` | It would ship scripts that nothing imports |
| The script's rotating log grows past its limit while only tasks log | A stand-in only appends | `test_a_task_rolls_the_scripts_full_log_over` | Its limits and its `rotator` do not travel |
