# A path from `importlib.resources` was the client's on other machines

**Found by** a model that tested the client with ordinary programs. With `DATA = files("shop")` at a module's top, `DATA.glob` found nothing on a node that lacked the client's folder.

**Cause.** A worker keeps its own path only if it has the client's class, and ours is a subclass.

**Fix.** It is kept if it exists and the client's does not. To keep it always, as for a plain path in the copy, would hide the client's new files from tasks on its machine.

**Test.** `test_a_resources_path_that_an_import_keeps_leads_to_the_files`.
