"""A saved job's options are stored with it."""

import pytest
from actor_classes import await_file

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, run_hopstep


@pytest.mark.parametrize("is_gone_meanwhile", [False, True])
def test_a_saved_job_keeps_its_gpu_through_a_restart(make_cluster, tmp_path, is_gone_meanwhile):
    @hopstep.remote(num_gpus=1)
    def devices():
        await_file(tmp_path / "go")
        return hopstep.get_gpu_ids()

    def restart(gpus):
        hopstep.shutdown()
        cluster.down()
        run_hopstep("up", "--nodes", 1, "--dir", cluster.dir, "--gpus", gpus)
        hopstep.init(cluster.file)

    cluster = make_cluster(1, connect=False)
    restart(1)
    job = hopstep.submit(devices).id
    if is_gone_meanwhile:
        restart(0)
        # By then the earlier job would have been refused too.
        with pytest.raises(RefusedError):
            hopstep.submit(devices).result(PATIENCE)
    restart(1)
    (tmp_path / "go").touch()
    assert hopstep.job(job).result(PATIENCE) == [0]
