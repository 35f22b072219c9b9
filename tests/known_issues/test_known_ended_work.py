"""An open bug: the end of a client harms work that should go on."""

from open_bugs import expect, known

from support import run_script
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
