"""A saved job's options are stored with it."""

from actor_classes import await_file

import hopstep
from support import PATIENCE, run_hopstep


def test_a_saved_job_keeps_its_gpu_through_a_restart(make_cluster, tmp_path):
    @hopstep.remote(num_gpus=1)
    def devices():
        await_file(tmp_path / "go")
        return hopstep.get_gpu_ids()

    def restart():
        hopstep.shutdown()
        cluster.down()
        run_hopstep("up", "--nodes", 1, "--dir", cluster.dir, "--gpus", 1)
        hopstep.init(cluster.file)

    cluster = make_cluster(1, connect=False)
    restart()
    job = hopstep.submit(devices).id
    restart()
    (tmp_path / "go").touch()
    assert hopstep.job(job).result(PATIENCE) == [0]
