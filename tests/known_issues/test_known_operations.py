"""Open bugs in which a cancel, a revocation or a role does not hold."""

import shutil

from open_bugs import expect, known

from support import run_hopstep
from support.machines import Machines


@known("with no witness, a later revocation is lost if the new machines get no revoked.txt")
def test_a_revocation_outlasts_a_restore_on_new_machines(request, tmp_path):
    machines = Machines(tmp_path, 1)
    request.addfinalizer(machines.close)
    etc, ada = machines.file.parent, tmp_path / "ada" / "cluster.json"
    machines.found()
    run_hopstep("credentials", "issue", "ada", "--out", ada.parent, cluster=machines.file)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    image = shutil.copytree(etc, tmp_path / "image")
    run_hopstep("credentials", "revoke", "ada", cluster=machines.file)
    machines.kill()
    machines.wipe("n0", "etc")
    image.rename(etc)
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n0")
    machines.start("n0")
    machines.settle()
    expect(run_hopstep("status", cluster=ada, check=False).returncode, 1)
