"""Which log is the cluster's: stale, empty and copied disks never win over a confirmed result."""

import contextlib
import json
import os
import re
import resource
import shlex
import shutil
import signal
import subprocess
import time
import uuid

import pytest
from test_missing_voters import go_on

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import HOPSTEP, PATIENCE, eventually, examples, run_hopstep, run_script
from support.machines import connected, order
from support.proxied_links import Links

WAITS = "waiting for a majority of the voters with their own stores|no other node is left to ask"
TOKEN = r"--accept-data-loss=[0-9a-f]{8}"


def waits(machines, name):
    """Waits for the node to say why it waits, and checks that it does not serve instead."""
    said = machines.hear(name, f"is serving|({WAITS}).*")
    assert said[1], said[0]
    return said[0]


def replace_the_first_voters(machines):
    """Leaves n0 off with a stale store, and the other first voters with none."""
    machines.start("n0", options=("--found",))
    machines.start(*machines.names[1:5])
    machines.settle()
    machines.start(*machines.names[5:10])
    machines.settle()
    machines.kill("n0")
    machines.settle()
    for name in machines.names[1:5]:
        machines.stop(name)
        machines.settle()
    # Only now, or they would be given each other's votes.
    machines.start(*machines.names[1:5])
    machines.settle()
    assert machines.voters() == machines.names[5:10]
    eventually(lambda: not any(machines.store(name).exists() for name in machines.names[1:5]))


def test_one_stale_voter_does_not_take_over_after_a_power_cut(make_machines):
    machines = make_machines(10, listed=5)
    replace_the_first_voters(machines)
    result = machines.order("paid")
    machines.kill()
    machines.start(*machines.names[:5])
    assert "n0 has its store; n1 has no store" in waits(machines, "n0")
    machines.start(*machines.names[5:])
    machines.settle()
    assert {machines.order("paid", name) for name in ("n0", "n1", "n9")} == {result}


def test_a_stale_voter_rejoins_a_running_cluster_and_keeps_nobody_out(make_machines):
    machines = make_machines(11, listed=5)
    replace_the_first_voters(machines)
    machines.start("n0", "n10")
    machines.settle()
    eventually(lambda: not machines.store("n0").exists())


@pytest.mark.parametrize("late", [False, True], ids=["peer waits", "peer boots later"])
def test_a_wiped_founder_starts_no_second_cluster(make_machines, late):
    machines = make_machines(3)
    machines.found()
    result = machines.order("paid")
    machines.kill()
    machines.wipe("n0")
    if not late:
        machines.start("n1")
        machines.hear("n1", "waiting")
    machines.start("n0", options=("--found",))
    machines.hear("n0", "waiting|is serving")
    machines.start(*(["n1", "n2"] if late else ["n2"]))
    go_on(machines, "n0")
    assert machines.order("paid", "n0") == result


def test_a_wiped_founder_waits_for_every_listed_node_however_late(make_machines):
    machines = make_machines(3)
    machines.found()
    result = machines.order("paid")
    machines.kill()
    machines.wipe("n0")
    machines.start("n0", options=("--found",))
    assert "serving" not in machines.hear("n0", "is serving|to answer before founding")[0]
    time.sleep(20)
    assert "serving" not in machines.hear("n0", "(?s).*")[0]
    machines.start("n1", "n2")
    go_on(machines, "n0")
    assert machines.order("paid") == result


def test_a_wiped_founder_with_no_join_list_hears_from_its_cluster(make_machines):
    machines = make_machines(3, listed=1)
    machines.found()
    result = machines.order("paid")
    machines.kill("n0")
    machines.wipe("n0")
    machines.leader()
    machines.start("n0", options=("--found",))
    assert machines.order("paid", "n0") == result


def test_a_wiped_founder_with_no_join_list_waits_for_peers_that_are_down(make_machines):
    machines = make_machines(3, listed=1)
    machines.found()
    result = machines.order("paid")
    machines.kill()
    machines.wipe("n0")
    machines.start("n0", options=("--found",))
    assert "serving" not in machines.hear("n0", "is serving|so it founds no cluster")[0]
    machines.start("n1", "n2")
    go_on(machines, "n0")
    assert machines.order("paid", "n0") == result


def test_a_lone_node_founds_anew_with_a_first_start_file(make_machines, tmp_path):
    machines = make_machines(1)
    machines.found()
    machines.kill()
    machines.wipe("n0")
    machines.start("n0", options=("--found",))
    file = tmp_path / machines.hear("n0", r"create the empty file (\S+),")[1]
    machines.kill()
    file.touch()
    machines.found()
    assert not file.exists()


def test_nodes_that_all_have_found_start_one_cluster(make_machines):
    machines = make_machines(3)
    for _ in ("new credentials", "used ones"):
        machines.start(*machines.names, options=("--found",))
        machines.settle()
        assert len({machines.order("paid", name) for name in machines.names}) == 1
        machines.kill()
        machines.wipe(*machines.names)


def test_a_lone_voters_copy_with_no_join_list_needs_an_operator(make_machines, tmp_path):
    machines = make_machines(3, listed=1)
    machines.found(1)
    early = machines.order("early")
    machines.kill()
    shutil.copytree(tmp_path / "n0", tmp_path / "backup")
    machines.start(*machines.names)
    machines.settle()
    result = machines.order("paid")

    def restore():
        machines.kill()
        machines.wipe("n0")
        shutil.copytree(tmp_path / "backup", tmp_path / "n0")
        machines.start("n0")
        return re.search(TOKEN, waits(machines, "n0"))[0]

    restore()
    machines.start("n1", "n2")
    go_on(machines, "n0")
    assert machines.order("paid") == result
    accept = restore()
    machines.kill()
    machines.start("n0", options=(accept,))
    assert machines.order("early") == early


@pytest.mark.parametrize("where", ["into a new folder", "over its own run", "over a later run"])
def test_a_restored_store_has_no_say(make_machines, tmp_path, where):
    def has_last_mark():
        entry = (tmp_path / "n0/control/voters").read_text().split()[4]
        return any(machines.store("n0").glob(f"mark-*-{entry}"))

    machines = make_machines(3)
    machines.found()
    eventually(has_last_mark, PATIENCE)
    machines.kill("n1")
    machines.signal(signal.SIGSTOP, "n0")
    shutil.copytree(tmp_path / "n0", tmp_path / "backup")
    machines.signal(signal.SIGCONT, "n0")
    if where == "over a later run":
        (mark,) = machines.store("n0").glob("mark-*")
        machines.kill("n0")
        machines.start("n0")
        eventually(lambda: not mark.exists(), PATIENCE)
    result = machines.order("paid")
    machines.kill()
    if where == "into a new folder":
        machines.wipe("n0")
    subprocess.run(["cp", "-a", f"{tmp_path}/backup/.", tmp_path / "n0"], check=True)
    machines.start("n0", "n1")
    assert "n0 has a copy; n1 has its store; n2 does not answer" in waits(machines, "n1")
    machines.start("n2")
    # A copy from the same run that is written over its store looks like a `chown`.
    if where != "over its own run" or not machines.has_birth_times():
        go_on(machines, "n0")
    assert machines.order("paid") == result


def test_a_founders_copy_from_when_it_was_alone_waits_for_its_join_list(make_machines, tmp_path):
    machines = make_machines(3, listed=2)
    machines.found(2)
    machines.kill()
    shutil.copytree(tmp_path / "n0", tmp_path / "backup")
    machines.start(*machines.names)
    machines.settle()
    result = machines.order("paid")
    machines.kill()
    machines.wipe("n0")
    shutil.copytree(tmp_path / "backup", tmp_path / "n0")
    machines.start("n0")
    assert f"nothing answers at {machines.addresses['n1']}" in waits(machines, "n0")
    machines.start("n1", "n2")
    go_on(machines, "n0")
    assert machines.order("paid") == result


def test_disks_that_were_rolled_back_in_place_wait_for_a_late_voter(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    machines.kill()
    files = [file for name in ("n0", "n1") for file in machines.store(name).glob("*.redb")]
    snapshot = {file: file.read_bytes() for file in files}
    machines.start(*machines.names)
    machines.settle()
    result = machines.order("paid")
    # Without n0 each entry needs n2, so n2 has the result.
    machines.kill("n0")
    machines.order("later")
    machines.kill()
    for file, old in snapshot.items():
        file.write_bytes(old)
    machines.start("n0", "n1")
    assert "serving" not in machines.hear("n0", "is serving|saving waits for n2")[0]
    machines.start("n2")
    assert machines.order("paid") == result


def test_a_store_that_is_emptied_under_its_node_does_not_vote_at_once(make_machines):
    machines = make_machines(3)
    machines.found()
    leader = machines.leader()
    emptied, lagging = (name for name in machines.names if name != leader)

    def limit_files(name, size):
        resource.prlimit(machines.processes[name].pid, resource.RLIMIT_FSIZE, (size, -1))

    # Once it has failed, the store cannot be opened, and each try spends the leader's last floor.
    state = machines.store(lagging) / "state.redb"
    aside = state.rename(state.with_name("aside"))
    state.mkdir()
    limit_files(lagging, 4096)
    result = machines.order("paid", leader)
    machines.hear(lagging, "has failed")
    limit_files(emptied, 4096)
    revoke = [*HOPSTEP, "credentials", "revoke", "nobody", "--cluster", machines.through(leader)]
    with subprocess.Popen(revoke, stderr=subprocess.DEVNULL) as writing:
        machines.hear(emptied, "has failed")
        machines.kill(leader)
        writing.kill()
    shutil.rmtree(machines.store(emptied))
    failures = machines.said(lagging).count("has failed")
    eventually(lambda: machines.said(lagging).count("has failed") > failures, PATIENCE)
    limit_files(emptied, -1)
    limit_files(lagging, -1)
    machines.signal(signal.SIGSTOP, lagging)
    state.rmdir()
    aside.rename(state)
    machines.signal(signal.SIGCONT, lagging)
    machines.hear(lagging, f"({WAITS}).*{leader} does not answer")
    machines.start(leader)
    go_on(machines, emptied)
    assert machines.order("paid", leader) == result


def test_voters_at_new_addresses_meet_through_a_listed_node_with_no_vote(make_machines):
    machines = make_machines(6, listed=1)
    machines.found()
    machines.stop("n0")
    machines.start("n0")
    machines.settle()
    assert "n0" not in machines.voters()
    result = machines.order("paid")
    machines.kill()
    machines.move(*machines.names[1:])
    machines.start(*machines.names)
    machines.settle()
    assert machines.order("paid", "n0") == result


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_cluster_can_be_moved_though_no_listed_node_is_a_voter(make_machines, tmp_path, host):
    machines = make_machines(2, listed=1)
    machines.found()
    machines.stop("n0")
    machines.start("n0")
    machines.settle()
    assert machines.voters() == ["n1"]
    result = machines.order("paid")
    machines.kill()
    for name in machines.names:
        shutil.copytree((tmp_path / name).rename(tmp_path / f"{name}.old"), tmp_path / name)
    machines.file.write_text(machines.file.read_text().replace("127.0.0.1", host))
    machines.start(*machines.names)
    assert machines.order("paid", "n0") == result


def test_a_chmod_of_running_nodes_does_not_stop_the_next_start(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    result = machines.order("paid")
    records = [machines.store(name) / "stamp-time" for name in ("n1", "n2")]
    before = [record.read_text() for record in records]
    subprocess.run(["chmod", "-R", "go-rwx", *(record.parent for record in records)], check=True)
    eventually(lambda: not {record.read_text() for record in records} & set(before))
    machines.kill()
    machines.start(*machines.names)
    assert machines.order("paid") == result


@pytest.mark.parametrize(
    "command", [f"chown -R {os.getuid()} n0", "chmod -R go-rwx n0", "cp -al n0 backup"]
)
def test_a_lone_node_serves_after_its_stopped_folder_was_touched(make_machines, tmp_path, command):
    machines = make_machines(1)
    machines.found()
    result = machines.order("paid")
    log = machines.store("n0") / "log.redb"
    born = subprocess.run(["stat", "--format=%W", log], check=True, capture_output=True, text=True)
    if born.stdout.strip() == "0":
        pytest.skip("this file system keeps no birth times")
    for _ in range(2):
        eventually(lambda: len(list(machines.store("n0").glob("mark-*"))) == 1)
        machines.kill()
        shutil.rmtree(tmp_path / "backup", ignore_errors=True)
        subprocess.run(command.split(), cwd=tmp_path, check=True)
        before = set(machines.store("n0").glob("mark-*"))
        machines.start("n0")
        assert machines.hear("n0", f"is serving|{TOKEN}")[0] == "is serving"
        assert machines.order("paid") == result
        eventually(lambda before=before: not any(mark.exists() for mark in before))


def test_a_store_that_an_earlier_release_sealed_learns_to_tell_a_copy(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    machines.order("early")
    store = machines.store("n0")
    eventually(lambda: list(store.glob("mark-*")))
    machines.kill("n0")
    # Up to 0.4.0 a store had only its two files.
    for file in store.iterdir():
        if file.suffix != ".redb":
            file.unlink()
    machines.start("n0")
    eventually((store / "stamp-time").exists, PATIENCE)
    machines.kill()
    shutil.copytree(store, tmp_path / "backup")
    subprocess.run(["cp", "-a", f"{tmp_path}/backup/.", store], check=True)
    machines.start("n0")
    machines.hear("n0", "n0 has a copy")


def test_a_lone_voters_backup_that_is_copied_over_its_store_needs_an_operator(
    make_machines, tmp_path
):
    machines = make_machines(3, listed=1)
    machines.found(1)
    eventually(lambda: list(machines.store("n0").glob("mark-*")))
    machines.kill()
    shutil.copytree(tmp_path / "n0", tmp_path / "backup")
    machines.start(*machines.names)
    machines.settle()
    result = machines.order("paid")
    machines.kill()
    subprocess.run(["cp", "-a", f"{tmp_path}/backup/.", tmp_path / "n0"], check=True)
    machines.start("n0")
    assert re.search(TOKEN, waits(machines, "n0"))
    machines.start("n1", "n2")
    go_on(machines, "n0")
    assert machines.order("paid") == result


def test_a_backup_that_is_written_in_place_and_spares_the_stamp_is_a_copy(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    store = machines.store("n0")
    eventually(lambda: list(store.glob("mark-*")))
    machines.kill("n0")
    backup = shutil.copytree(store, tmp_path / "backup")
    (mark,) = backup.glob("mark-*")
    machines.start("n0")
    eventually(lambda: not (store / mark.name).exists(), PATIENCE)
    machines.kill()
    # As `rsync --inplace` does.
    for file in [mark, *backup.glob("*.redb")]:
        shutil.copyfile(file, store / file.name)
    machines.start("n0")
    assert machines.hear("n0", "n0 has (a copy|its store)")[1] == "a copy"


def test_a_store_that_is_put_back_under_a_running_node_is_kept(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    eventually(lambda: all(list(machines.store(it).glob("mark-*")) for it in machines.names))
    machines.kill("n2")
    result = machines.order("paid", "n0")
    machines.kill()
    for name in "n0", "n1":
        machines.store(name).rename(tmp_path / f"{name}.away")
    machines.start(*machines.names)
    accept = machines.hear("n2", f"n0 has no store.*n1 has no store.*({TOKEN})")[1]
    machines.kill("n2")
    for name in "n0", "n1":
        (tmp_path / f"{name}.away").rename(machines.store(name))
    machines.start("n2", options=(accept,))
    for name in "n0", "n1":
        machines.hear(name, "has failed: it belongs to another cluster")
    machines.kill()
    machines.wipe("n2")
    machines.start("n0", "n1", "n2")
    go_on(machines, "n2")
    assert machines.order("paid") == result


def test_a_node_joins_through_the_last_of_many_addresses(make_machines):
    machines = make_machines(21, listed=20)
    machines.start("n19", options=("--found", f"--join={machines.addresses['n19']}"))
    machines.start("n20")
    machines.settle()


def test_a_survivors_token_does_nothing_on_another_with_the_same_log(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.order("paid")
    # For the last entry to reach all.
    time.sleep(1)
    machines.kill()
    machines.start("n0")
    accept = machines.hear("n0", TOKEN)[0]
    machines.kill()
    machines.start("n1", options=(accept,))
    assert machines.hear("n1", f"is serving|{TOKEN}")[0] not in ("is serving", accept)


def test_a_survivor_goes_on_only_when_told_and_only_once(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.kill("n1")
    result = machines.order("paid")
    machines.kill("n2")
    machines.wipe("n1", "n2")
    machines.start("n1", "n2")
    machines.hear("n0", "no other node is left to ask.*restart n0")
    machines.kill("n0")
    machines.start("n0")
    accept = machines.hear("n0", TOKEN)[0]
    machines.kill("n0")
    machines.start("n0", options=(accept,))
    machines.settle()
    assert machines.order("paid", "n2") == result

    machines.kill("n0")
    later = machines.order("later")
    machines.kill()
    machines.start("n0", options=(accept,))
    assert accept not in waits(machines, "n0")
    machines.start("n1", "n2")
    assert machines.order("later", "n0") == later


def test_a_store_with_results_that_were_given_up_is_refused_and_kept(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.kill("n0")
    result = machines.order("paid")
    machines.kill()
    machines.start("n0")
    accept = machines.hear("n0", TOKEN)[0]
    machines.kill()
    machines.start("n0", options=(accept,))
    assert machines.order("paid") != result
    machines.start("n1", "n2")
    for name in "n1", "n2":
        assert "serving" not in machines.hear(name, "is serving|has been started again at")[0]
    machines.kill("n1", "n2")
    machines.start("n1", options=(f"--join={machines.addresses['n0']}",))
    assert machines.processes["n1"].wait(PATIENCE) == 1
    assert "may hold the only copy" in machines.said("n1")
    machines.kill()
    machines.start("n1", "n2")
    said = waits(machines, "n1")
    assert "n1 has a store that was given up" in said
    accept = re.search(TOKEN, machines.hear("n1", f"n2 has a store.*{TOKEN}")[0])[0]
    machines.kill()
    machines.start("n1", "n2", options=(accept,))
    assert machines.order("paid") == result


def test_a_majority_that_was_given_up_stops_when_its_successor_is_back(make_machines):
    machines, old = make_machines(3), ("n1", "n2")
    with contextlib.closing(Links(machines)) as links:
        links.found()
        for name in old:
            links.cut("n0", name)
        machines.kill("n0")
        links.start("n0", "n0")
        accept = machines.hear("n0", TOKEN)[0]
        # They never stopped, so they wait for nobody.
        machines.order("given up", "n1")
        machines.kill("n0")
        links.start("n0", "n0", accept)
        result = machines.order("paid", "n0")
        machines.kill("n0")
        links.start("n0", "n0")
        links.cuts.clear()
        for name in old:
            machines.hear(name, "it was given up")
        assert machines.order("paid", "n0") == result
        for name in old:
            machines.hear(name, "cannot join.*may hold the only copy")
            assert machines.store(name).exists()


def test_nodes_that_ran_through_a_restore_join_the_restored_cluster(make_machines, tmp_path):
    machines = make_machines(2)
    machines.found()
    result = machines.order("paid")
    machines.kill("n0")
    shutil.copytree(tmp_path / "n0", tmp_path / "backup")
    machines.start("n0")
    machines.settle()
    machines.kill("n1")
    machines.start("n1")
    machines.settle()
    machines.kill("n0")
    machines.wipe("n0")
    shutil.copytree(tmp_path / "backup", tmp_path / "n0")
    machines.start("n0")
    assert "has seen later entries" in waits(machines, "n0")
    accept = machines.hear("n0", TOKEN)[0]
    machines.kill("n0")
    machines.start("n0", options=(accept,))
    machines.hear("n1", "(?s)is serving.*is serving")
    assert machines.order("paid", "n1") == result


@pytest.mark.parametrize("timeout", [PATIENCE, 0], ids=["waiting", "polling"])
def test_a_client_forgets_a_result_that_a_restore_gave_up(make_machines, tmp_path, timeout):
    machines = make_machines(3)
    machines.found()
    machines.kill()
    for name in machines.names:
        shutil.copytree(tmp_path / name, tmp_path / f"{name}.old")
    machines.start(*machines.names)
    machines.settle()

    def read(timeout):
        with contextlib.suppress(GetTimeoutError):
            return str(hopstep.job(job).result(timeout))

    with connected(machines.file):
        job = hopstep.submit(uuid.uuid4, key="paid").id
        eventually(lambda: read(0), PATIENCE)
        machines.kill()
        machines.wipe(*machines.names)
        for name in machines.names:
            (tmp_path / f"{name}.old").rename(tmp_path / name)
        machines.start(*machines.names)
        machines.settle()
        (script := tmp_path / "order.py").write_text(
            "import hopstep, uuid\nprint(hopstep.submit(uuid.uuid4, key='paid').result())"
        )
        now = run_script(script, cluster=machines.file).stdout.strip()
        if not timeout:
            # A poll knows only what its process has heard.
            hopstep.get(hopstep.remote(abs).remote(0), timeout=PATIENCE)
        assert eventually(lambda: read(timeout), PATIENCE) == now


def test_a_copy_that_is_started_beside_its_original_leaves_that_alone(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, workers=1, connect=False)
    before, result = cluster.status(), order(cluster.file, "paid")
    trial = shutil.copytree(cluster.dir, tmp_path / "trial")
    try:
        done = run_hopstep("up", "--nodes", 3, "--dir", trial, check=False)
        assert "another node is already running" in done.stderr
        assert cluster.status() == before
    finally:
        run_hopstep("down", "--dir", trial)
    assert order(cluster.file, "paid") == result


def test_the_store_is_inside_a_folder_whose_name_is_not_utf8(tmp_path):
    home = tmp_path / os.fsdecode("café".encode("latin-1"))
    try:
        subprocess.run(
            [*HOPSTEP, "up", "--nodes=1", "--dir", home], check=True, capture_output=True
        )
    finally:
        run_hopstep("down", "--dir", home)
    assert list(tmp_path.glob("*/n0/control/store")) == [home / "n0/control/store"]


class Operator:
    """Follows the manual's steps on a cluster of five, with the test's folder for /tmp."""

    def __init__(self, folder):
        self.folder, self.home = folder, folder / "kestrel"
        self.file = self.home / "cluster.json"

    def follow(self, title):
        [steps] = examples("docs/recovery.md", "sh", f"# {title}")
        token = None
        for line in steps.replace("/tmp/", f"{self.folder}/").splitlines()[1:]:
            words = shlex.split(line.replace("--accept-data-loss=TOKEN", str(token)), comments=True)
            if words[0] != "hopstep":
                subprocess.run(words, check=True)
                continue
            done = run_hopstep(*words[1:], cluster=self.file, check=False)
            assert bool(done.returncode) == ("# fails" in line), (line, done.stderr)
            assert "remove" not in done.stderr
            token = re.search(TOKEN, done.stderr)[0] if "token" in line else token

    def voters(self):
        nodes = json.loads(run_hopstep("status", "--json", cluster=self.file).stdout)["nodes"]
        return [node["name"] for node in nodes if node["voter"]]


@pytest.fixture
def operator(tmp_path):
    operator = Operator(tmp_path)
    try:
        run_hopstep("up", "--nodes", 5, "--workers", 1, "--dir", operator.home)
        yield operator
    finally:
        run_hopstep("down", "--dir", operator.home)


@pytest.mark.parametrize("steps", [("Back up", "Restore"), ("Copy the", "Put the copies")])
def test_the_manuals_backup_and_restore(operator, steps):
    kept = order(operator.file, "before")
    operator.follow(steps[0])
    lost = order(operator.file, "after")
    operator.follow(steps[1])
    assert order(operator.file, "before") == kept
    assert order(operator.file, "after") != lost
    assert len(operator.voters()) == 5


def test_the_manuals_steps_for_a_voter_that_does_not_come_back(operator):
    result = order(operator.file, "paid")
    operator.follow("Save again")
    assert order(operator.file, "paid") == result
    assert len(operator.voters()) == 3


def test_the_manuals_steps_for_a_lost_majority(operator):
    result = order(operator.file, "paid")
    run_hopstep("down", "--dir", operator.home)
    # Any three may be the ones that have the result, until `up` has seen all five catch up.
    run_hopstep("up", "--nodes", 5, "--dir", operator.home)
    run_hopstep("down", "--dir", operator.home)
    for name in ("n0", "n1", "n2"):
        shutil.rmtree(operator.home / name)
    operator.follow("Go on")
    assert order(operator.file, "paid") == result
    assert len(operator.voters()) == 5


def test_the_manuals_steps_for_shrinking(operator):
    result = order(operator.file, "paid")
    operator.follow("Shrink")
    assert order(operator.file, "paid") == result
    assert operator.voters() == ["n0", "n1", "n2"]


def test_the_manuals_steps_for_shrinking_while_jobs_are_being_saved(operator, tmp_path):
    def link(chain, number):
        if (tmp_path / "enough").exists():
            (tmp_path / f"chain {chain}").write_text(str(number))
        else:
            hopstep.submit(link, chain, number + 1, key=f"{chain} {number + 1}")
        return number

    with connected(operator.file):
        for chain in range(8):
            hopstep.submit(link, chain, 0, key=f"{chain} 0")
    operator.follow("Shrink")
    assert operator.voters() == ["n0", "n1", "n2"]
    (tmp_path / "enough").touch()
    with connected(operator.file):
        for chain in range(8):
            end = tmp_path / f"chain {chain}"
            last = int(eventually(lambda end=end: end.exists() and end.read_text()))
            for number in {0, last // 2, last}:
                again = hopstep.submit(lambda: None, key=f"{chain} {number}")
                assert again.result(PATIENCE) == number
