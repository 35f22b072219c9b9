"""A saved job's child needs no client for a ref that a plain job had first."""

import subprocess
import sys

import hopstep
from support import PATIENCE, environment, suspend
from traces import note, until


@hopstep.remote(node="n3", max_retries=0)
def charge(rate):
    return rate


@hopstep.remote(node="n2", max_retries=0)
def price(folder, name, rates):
    note(folder / name)
    until((folder / "go").exists)
    return charge.remote(rates[0])


@hopstep.remote(node="n1")
def preview(folder, rates):
    return hopstep.get(price.remote(folder, "plain", rates))


def test_a_saved_jobs_child_gets_a_ref_that_a_plain_job_had_first(make_cluster, tmp_path):
    cluster = make_cluster(4, node="n0")
    rate = hopstep.put(120)
    _plain = preview.remote(tmp_path, [rate])
    assert until((tmp_path / "plain").exists)
    job = hopstep.submit(price, tmp_path, "saved", [rate]).id
    assert until((tmp_path / "saved").exists)
    hopstep.shutdown()
    hopstep.init(cluster.file)
    note(tmp_path / "go")
    assert hopstep.get(hopstep.job(job).result(PATIENCE), timeout=PATIENCE) == 120


SCRIPT = """
    import pathlib, sys, time, hopstep

    folder = pathlib.Path(sys.argv[1])

    def await_file(name):
        while not (folder / name).exists():
            time.sleep(0.02)

    @hopstep.remote(node="n2", max_retries=0)
    def price(name, rates):
        (folder / name).touch()
        await_file("go")
        return hopstep.get(rates[0])

    hopstep.init(node="n0")
    rate = hopstep.put(120)
    preview = hopstep.remote(node="n1")(lambda rates: hopstep.get(price.remote("plain", rates)))
    plain = preview.remote([rate])
    await_file("plain")
    job = hopstep.submit(price, "saved", [rate])
    await_file("saved")
    print(job.id, flush=True)
    time.sleep(600)
"""


def test_a_saved_job_does_not_wait_for_its_suspended_client(make_cluster, write_script, tmp_path):
    cluster = make_cluster(node="n0")
    words, env = [sys.executable, write_script(SCRIPT), tmp_path], environment(cluster.file)
    with subprocess.Popen(words, env=env, stdout=subprocess.PIPE, text=True) as client:
        try:
            job = client.stdout.readline().strip()
            suspend(client)
            note(tmp_path / "go")
            assert hopstep.job(job).result(PATIENCE) == 120
        finally:
            client.kill()
