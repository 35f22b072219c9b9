"""Open bugs: the end of a job or a client harms work that should go on."""

import functools

from open_bugs import expect, first_line, known, outcome

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE, run_script
from traces import note, until

KILLED_CLIENT = """
    import hopstep, os, pathlib, time

    folder = pathlib.Path({folder!r})

    @hopstep.remote
    def first():
        while not (folder / "go").exists():
            time.sleep(0.02)

    second = hopstep.remote(lambda _: (folder / "end").touch())
    ref = hopstep.get(hopstep.remote(lambda: second.remote(first.remote())).remote())
    os._exit(0)
"""


@known("a returned ref's value is withheld for the client's receipt, and then dropped")
def test_a_killed_clients_returned_tasks_run_to_their_end(make_cluster, write_script, tmp_path):
    cluster = make_cluster(1, 2, connect=False)
    run_script(write_script(KILLED_CLIENT.format(folder=str(tmp_path))), cluster=cluster)
    note(tmp_path / "go")
    # The nodes give a client up after 15 s.
    expect(until((tmp_path / "end").exists, 20), True)


@hopstep.remote(node="n0")
def load(folder):
    note(folder / "loading")
    until((folder / "go").exists)
    return 120


@functools.cache
def kept_rate(folder):
    return load.remote(folder)


@hopstep.remote(node="n1")
def price(folder, km):
    ref = kept_rate(folder)
    note(folder / f"has {km}")
    return km * hopstep.get(ref) if km else ref


@known("a kept ref's task belongs to the job that launched it, whoever waits for it", always=False)
def test_a_cancel_spares_a_job_that_already_waits_for_a_kept_ref(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    first = hopstep.submit(price, tmp_path, 0)
    first_line(tmp_path / "loading")
    second = hopstep.submit(price, tmp_path, 2)
    first_line(tmp_path / "has 2")
    assert first.cancel()
    note(tmp_path / "go")
    expect(outcome(lambda: second.result(PATIENCE), TaskCancelledError), 240)
