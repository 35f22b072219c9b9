"""Formats 1 and 2 did not record the user of a finished job."""

import contextlib
import json
import tarfile
from pathlib import Path

import hopstep
from support import PATIENCE, run_hopstep
from support.machines import Machines, connected


def test_a_result_of_an_earlier_release_is_refused_to_another_engineer(tmp_path):
    with tarfile.open(Path(__file__).parent / "0.4.0.tar.xz") as tar:
        tar.extractall(tmp_path, filter="data")
    job = json.loads((tmp_path / "jobs.json").read_text())["jobs"]["finished early"]["script"]
    (tmp_path / "n0/control/voters").unlink()

    def read():
        try:
            return hopstep.job(job).result(timeout=PATIENCE)
        except PermissionError as error:
            return str(error).rpartition(": ")[2]

    with contextlib.closing(Machines(tmp_path, 1)) as machines:
        machines.start("n0", options=("--retention=100years",))
        machines.hear("n0", "is serving")
        for role, expected in ("engineer", "its result needs the oncall role"), ("oncall", 73):
            words = ["credentials", "issue", "bob", f"--role={role}", "--out", tmp_path / role]
            run_hopstep(*words, cluster=machines.file)
            with connected(tmp_path / role / "cluster.json"):
                in_a_task = hopstep.get(hopstep.remote(read).remote(), timeout=PATIENCE)
                assert (read(), in_a_task) == (expected, expected)
