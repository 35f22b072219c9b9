"""A task computes what the plain call would, whatever other tasks do to their processes."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import run_script

CLIENT = Path(__file__).with_name("stateful.py")
PROGRAMS = 10


def check(folder, cluster, seed):
    *printed, last = run_script(CLIENT, folder, seed, PROGRAMS, cluster=cluster).stdout.splitlines()
    report = json.loads(last)
    assert report["tasks"] > 3 * PROGRAMS
    wrong = report["wrong"]
    assert not wrong, f"{Counter(row[2] for row in wrong)} of {report['readings']}: {wrong[:5]}"
    assert not printed, "a task's printing escaped its redirection"


@pytest.mark.parametrize(("nodes", "slots", "seed"), [(1, 1, 1), (3, 2, 2)])
def test_each_task_reads_the_state_that_it_would_read_alone(
    make_cluster, tmp_path, nodes, slots, seed
):
    check(tmp_path, make_cluster(nodes, slots, connect=False), seed)


def test_clients_of_the_same_code_never_meet_in_a_process(make_cluster, tmp_path):
    cluster = make_cluster(2, 2, connect=False)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda seed: check(tmp_path, cluster, seed), (3, 4, 5)))
    # The same script again, on the processes that its first run left.
    check(tmp_path, cluster, 3)
