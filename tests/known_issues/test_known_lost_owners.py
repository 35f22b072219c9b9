"""What a saved job's task sends while the node that owns the job is lost."""

import hopstep
from known_issues.open_bugs import expect, first_line, known
from support import PATIENCE, run_script
from traces import lines

SUBMITTER = """
    import logging, os, sys, time
    import hopstep

    @hopstep.remote(node="n2")
    def book(starts, gate):
        with open(starts, "a") as file:
            print("started", file=file)
        while not os.path.exists(gate):
            time.sleep(0.02)
        logging.warning("booked")

    hopstep.init(node="n1")
    logging.basicConfig(stream=open(sys.argv[1], "a"), format="%(message)s")
    print(hopstep.submit(book, *sys.argv[2:]).id)
"""


@known("the record is sent to the silent owner, and the next one is given only the result")
def test_a_saved_jobs_log_record_outlives_its_owner(make_cluster, write_script, tmp_path):
    cluster = make_cluster(5)
    log, starts, gate = (tmp_path / name for name in ("log", "starts", "gate"))
    job = run_script(write_script(SUBMITTER), log, starts, gate, cluster=cluster).stdout.strip()
    first_line(starts)
    cluster.freeze("n1")
    gate.touch()
    hopstep.job(job).result(PATIENCE)
    assert lines(starts) == ["started"]
    expect(lines(log), ["booked"])
