"""Open bugs of a disk that is full, or nearly so."""

from open_bugs import expect, known

from support.small_disks import on_small_disk

EXPIRED = """
    def is_saved():
        with contextlib.suppress(hopstep.exceptions.RefusedError):
            return hopstep.submit(len, os.urandom(20 << 20)).result(PATIENCE)

    with contextlib.closing(Machines(top, 1)) as machines:
        machines.found(options=("--retention=1s",))
        with connected(machines.file):
            assert is_saved()
            print("saved" if any(time.sleep(1) or is_saved() for _ in range(5)) else "refused")
"""


@known("the log's file never shrinks, and its free pages are not counted", always=False)
def test_a_job_fits_again_once_the_store_is_empty(tmp_path):
    expect(on_small_disk(EXPIRED, tmp_path / "n0", 105), "saved")


INTERIM = """
    with contextlib.closing(Machines(top, 3)) as machines:
        machines.found()
        machines.kill("n1")
        machines.order("paid", "n0")
        machines.kill()
        machines.start("n0")
        machines.hear("n0", "waiting to join")
        machines.kill()
        fill("n0")
        machines.start("n0", "n1")
        print(machines.hear("n0", "is serving|cannot use the store|interim.* has failed")[0])
        # It has stayed up, so the last voter ends the wait.
        (top / "n0/filler").unlink()
        machines.start("n2")
        machines.settle()
"""


@known("the interim group needs a new store on its founder's disk", always=False)
def test_a_voter_on_a_full_disk_serves_while_saving_waits(tmp_path):
    expect(on_small_disk(INTERIM, tmp_path / "n0", 40), "is serving")
