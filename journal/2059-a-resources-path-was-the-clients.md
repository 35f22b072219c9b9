# A path from `importlib.resources` was the client's on other machines (open)

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. With `DATA = files("shop")` at a module's top, `DATA.glob` found nothing on a node that lacked the client's folder.

**Cause.** A worker keeps its own path only if it has the client's class, and ours is a subclass.

**What failed.** The worker's path was kept if it existed and the client's did not. Another model's client removed the file. A task on its machine then read the old text, and the task's write was refused or lost. The fix was undone. To ask whether the client's folder exists would only move the mistake to a removed folder. To keep the worker's path always would hide the client's new files from tasks on its machine.

**Tests.** `test_a_resources_path_that_an_import_keeps_leads_to_the_files[another machine]` is expected to fail. `test_a_resource_that_the_client_has_removed_is_gone` is the program that the fix broke.
