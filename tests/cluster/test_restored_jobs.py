"""A restored job waits for the node that it needs, as after any restart."""

import shutil
import signal

import pytest

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, run_hopstep
from support.by_hand import NodesByHand
from traces import until

SIZES = {"small": ("--workers=2", "--memory=1GiB"), "large": ("--workers=4", "--memory=4GiB")}


@hopstep.remote
def price(gate):
    until(gate.exists)
    return 42


@hopstep.remote
def route(gate):
    return hopstep.get(price.options(node="large").remote(gate))


def test_jobs_that_need_a_later_node_are_not_refused(tmp_path):
    gate, kinds = (
        tmp_path / "gate",
        [price.options(num_cpus=4), price.options(memory=2 << 30), route],
    )
    with NodesByHand(tmp_path, *SIZES) as nodes:
        for name, size in SIZES.items():
            nodes.start(name, *size)
        with hopstep.init(nodes.file):
            jobs = [hopstep.submit(kind, gate).id for kind in kinds]
        run_hopstep("backup", tmp_path / "backup", cluster=nodes)
        for name in SIZES:
            nodes.signal(name, signal.SIGKILL)
            nodes.running[name].wait()
            shutil.move(tmp_path / name, tmp_path / f"old-{name}")
        gate.touch()
        run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "small")
        nodes.start("small", *SIZES["small"])
        with hopstep.init(nodes.file):
            # The restored jobs would have been refused before this one is.
            with pytest.raises(RefusedError):
                hopstep.submit(price.options(num_cpus=5), gate).result(PATIENCE)
            # A client waits for none of the backup's nodes.
            with pytest.raises(RefusedError):
                hopstep.get(price.options(num_cpus=4).remote(gate), timeout=PATIENCE)
            nodes.start("large", *SIZES["large"])
            assert [hopstep.job(job).result(PATIENCE) for job in jobs] == [42] * 3
