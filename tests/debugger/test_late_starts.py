"""A marked task does not wait for what only other work needs."""

from support import run_script

# It keeps using some CPU, so a node never takes it to be stuck.
ENDLESS = """
import os, time
time.sleep(0.02)
import colorsys
os.mkdir(f"{importers}/{{os.getpid()}}")
while True:
    until = time.process_time() + 0.1
    while time.process_time() < until:
        pass
    time.sleep(0.4)
"""
CLIENT = """
import os, time, hopstep
from hopstep.debug import Session

@hopstep.remote(num_cpus=0)
def task(imports):
    if imports:
        import endless
    return "ran"

importing = task.remote(True)
# The second is a fork server.
while len(os.listdir("{importers}")) < 2:
    time.sleep(0.02)
with Session() as session, session.marking():
    print(hopstep.get(task.remote(False)))
hopstep.cancel(importing, force=True)
"""


def test_a_marked_task_starts_during_another_tasks_endless_import(
    make_cluster, write_script, tmp_path, monkeypatch
):
    libraries, importers = tmp_path / "site-packages", tmp_path / "importers"
    libraries.mkdir()
    importers.mkdir()
    (libraries / "endless.py").write_text(ENDLESS.format(importers=importers))
    monkeypatch.setenv("PYTHONPATH", str(libraries))
    script = write_script(CLIENT.format(importers=importers), "client/script.py")
    assert run_script(script, cluster=make_cluster(1, 1, connect=False)).stdout == "ran\n"
