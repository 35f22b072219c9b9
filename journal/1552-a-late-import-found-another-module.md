# An import inside a function found another module

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). After `sys.path.insert`, or once the script had generated a module again, tasks ran the one that `init` had read. And a project's bare folder `kafka/` replaced a part of the installed `kafka`.

**Cause.** Nothing was read twice. In the worker, the bundle's finder ignored which package was asking.

**Fix.** Each launch compares `sys.path` by address. When the client writes a `.py` file or runs a command, the next launch reads again the packages that have changed on disk. The finder yields to an installed package that has that part itself.

To look at every file at each launch would cost a `stat` for each, and would take in an editor's half-made changes, which the reading at `init` is there to keep out. Such an edit does now get in if the program runs a command afterwards.

**Left.** A function that changes `sys.path` before its own import, a module of the program's with a standard name, and a file that a command writes after the next launch.

**Tests.** `test_a_late_import_gets_the_module_that_the_client_would` and `test_a_folder_with_a_librarys_name_replaces_none_of_it`. `test_a_late_import_follows_pythons_order` is expected to fail.
