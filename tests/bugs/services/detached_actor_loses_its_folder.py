"""A detached actor fails on relative paths once the folder in which its maker ran is removed."""
from _kit import *

MAIN = """
import hopstep, os, sys
hopstep.init(namespace="shop")
@hopstep.remote
class Service:
    def ask(self):
        return os.path.isabs(os.path.abspath("x"))
if sys.argv[1] == "make":
    service = Service.options(name="service", lifetime="detached").remote()
else:
    service = hopstep.get_actor("service")
print(hopstep.get(service.ask.remote()))
"""

with cluster() as work:
    (work / "deploy").mkdir()
    if client(work, "make", cwd=work / "deploy", main=MAIN) != "True":
        no_scene("the actor did not start")
    if not CONTROL:
        (work / "deploy").rmdir()
    got = client(work, "use")
verdict(got, "True")
