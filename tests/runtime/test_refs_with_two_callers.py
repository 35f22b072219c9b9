"""A module keeps a pending ref, and a second caller gets its value whatever befalls the first."""

import functools

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskCancelledError
from support import PATIENCE, run_hopstep, run_script
from traces import lines, note, until


@hopstep.remote(node="n0", num_cpus=0)
def load(folder):
    note(folder / "loading")
    until((folder / "go").exists)
    return 120


@hopstep.remote(node="n0", num_cpus=0)
def times(km, rate):
    return km * rate


@functools.cache
def kept_rate(folder):
    return times.remote(1, load.remote(folder))


@hopstep.remote(node="n1")
def price(folder, way="returns it"):
    ref = kept_rate(folder)
    if way == "passes it down":
        ref = times.remote(1, ref)
    note(folder / "callers", hopstep.get_runtime_context().get_job_id())
    if way == "reads it later":
        until((folder / "go").exists)
    return ref if way == "returns it" else hopstep.get(ref)


@hopstep.remote(node="n2", max_retries=0)
def hold(folder):
    ref = hopstep.get(price.remote(folder))
    note(folder / "held", ref.hex())
    return hopstep.get(ref)


def value_of(result):
    while isinstance(result, hopstep.ObjectRef):
        result = hopstep.get(result, timeout=PATIENCE)
    return result


@pytest.fixture
def nodes(make_cluster):
    cluster = make_cluster(3, 1, node="n0")
    # With all in reach from the start, they have one state, and so one process.
    hopstep.put((price, hold))
    return cluster


@pytest.mark.parametrize("when", ["afterwards", "before", "meanwhile"])
def test_a_kept_ref_outlives_the_node_of_another_caller_that_had_it_first(nodes, tmp_path, when):
    _first = hold.remote(tmp_path)
    assert until(lambda: lines(tmp_path / "held"))
    if when == "before":
        nodes.kill("n2")
        nodes.wait_for_state("n2", "lost")
    elif when == "meanwhile":
        nodes.freeze("n2")
    ref = hopstep.get(price.remote(tmp_path), timeout=PATIENCE)
    if when == "afterwards":
        assert [ref.hex()] != lines(tmp_path / "held")
        nodes.kill("n2")
    note(tmp_path / "go")
    assert value_of(ref) == 120


def test_a_saved_job_does_not_wait_for_a_second_caller_that_has_left(nodes, tmp_path):
    job = hopstep.submit(hold, tmp_path).id
    assert until(lambda: lines(tmp_path / "held"))
    ref = hopstep.get(price.remote(tmp_path), timeout=PATIENCE)
    assert [ref.hex()] != lines(tmp_path / "held")
    hopstep.shutdown()
    note(tmp_path / "go")
    hopstep.init(nodes.file)
    assert hopstep.job(job).result(PATIENCE) == 120


def test_a_kept_ref_that_a_saved_job_had_first_outlives_its_makers_node(nodes, tmp_path):
    hopstep.submit(hold, tmp_path)
    assert until(lambda: lines(tmp_path / "held"))
    ref = hopstep.get(price.remote(tmp_path), timeout=PATIENCE)
    assert [ref.hex()] != lines(tmp_path / "held")
    nodes.kill("n1")
    note(tmp_path / "go")
    assert value_of(ref) == 120


def test_a_saved_job_does_not_wait_for_a_second_caller_that_is_killed(
    nodes, write_script, tmp_path
):
    script = write_script("""
        import os, pathlib, sys, time, hopstep

        folder = pathlib.Path(sys.argv[1])

        def await_file(name):
            while not (folder / name).exists():
                time.sleep(0.02)
            return 120

        @hopstep.remote(node="n1")
        def rate():
            if not hasattr(os, "kept"):
                os.kept = hopstep.remote(node="n0")(await_file).remote("go")
            return os.kept

        @hopstep.remote(node="n2", max_retries=0)
        def hold():
            ref = hopstep.get(rate.remote())
            (folder / ref.hex()).touch()
            (folder / "held").touch()
            return hopstep.get(ref)

        print(hopstep.submit(hold).id, flush=True)
        await_file("held")
        ref = hopstep.get(rate.remote())
        os._exit((folder / ref.hex()).exists())
    """)
    job = run_script(script, tmp_path, cluster=nodes).stdout.strip()
    note(tmp_path / "go")
    assert hopstep.job(job).result(PATIENCE) == 120


@pytest.mark.parametrize("way", ["waits", "passes it down", "reads it later", "returns it"])
def test_a_cancel_spares_a_job_that_already_waits_for_a_kept_ref(nodes, tmp_path, way):
    first = hopstep.submit(price, tmp_path)
    assert until((tmp_path / "loading").exists)
    second = hopstep.submit(price, tmp_path, way)
    assert until(lambda: len(lines(tmp_path / "callers")) == 2)
    assert first.cancel()
    note(tmp_path / "go")
    assert value_of(second.result(PATIENCE)) == 120


def test_a_deadline_spares_a_job_that_already_waits_for_a_kept_ref(nodes, tmp_path):
    first = price.options(deadline=3).remote(tmp_path)
    hopstep.wait([first])
    second = price.remote(tmp_path, "waits")
    with pytest.raises(DeadlineExceededError):
        value_of(first)
    note(tmp_path / "go")
    assert value_of(second) == 120


@functools.cache
def kept_rate_due_in(folder, deadline):
    return load.options(deadline=deadline).remote(folder)


@hopstep.remote(node="n1")
def price_within(folder, deadline, waits):
    ref = kept_rate_due_in(folder, deadline)
    note(folder / "callers")
    return hopstep.get(ref) if waits else ref


def test_a_kept_refs_own_deadline_reaches_its_readers(nodes, tmp_path):
    first = price_within.options(deadline=3600).remote(tmp_path, 3, False)
    hopstep.wait([first])
    second = price_within.options(max_retries=0).remote(tmp_path, 3, True)
    with pytest.raises(DeadlineExceededError):
        value_of(second)


@hopstep.remote(node="n1")
def note_error(folder):
    try:
        hopstep.get(kept_rate(folder))
    except BaseException as error:
        note(folder / "errors", type(error).__name__)


@hopstep.remote(node="n2", num_cpus=0)
def one_branch(folder):
    hopstep.get(price.remote(folder))
    hopstep.get(note_error.remote(folder))


def test_a_deadline_interrupts_no_late_reader_of_a_kept_ref(nodes, tmp_path):
    hopstep.put(one_branch)
    hopstep.wait([one_branch.options(deadline=10).remote(tmp_path)])
    assert until(lambda: lines(tmp_path / "errors"))
    assert lines(tmp_path / "errors") == ["DeadlineExceededError"]


def test_a_deadline_spares_a_job_that_waits_beside_the_late_one(nodes, tmp_path):
    # The variable keeps its caller out of its process.
    keeper = price.options(runtime_env={"env_vars": {"KEEPS": "rates"}})
    quote = hopstep.remote(node="n1")(lambda folder, _: value_of(keeper.remote(folder)))
    first = quote.options(deadline=5).remote(tmp_path, "waits")
    assert until(lambda: (tmp_path / "loading").exists() or hopstep.wait([first], timeout=0)[0])
    second = hopstep.submit(keeper, tmp_path, "waits")
    with pytest.raises(DeadlineExceededError):
        value_of(first)
    note(tmp_path / "go")
    assert second.result(PATIENCE) == 120


def test_a_cancel_of_the_kept_ref_itself_spares_a_second_caller(nodes, tmp_path):
    ref = hopstep.get(price.remote(tmp_path), timeout=PATIENCE)
    second = price.remote(tmp_path, "waits")
    assert until(lambda: len(lines(tmp_path / "callers")) == 2)
    hopstep.cancel(ref)
    with pytest.raises(TaskCancelledError):
        value_of(ref)
    note(tmp_path / "go")
    assert value_of(second) == 120


def test_a_job_that_was_given_a_cancelled_jobs_ref_reads_that_cancel(nodes, tmp_path):
    @hopstep.remote(node="n1", max_retries=0)
    def read(box):
        note(tmp_path / "reads")
        return hopstep.get(box[0])

    first = price.remote(tmp_path)
    second = read.remote([hopstep.get(first, timeout=PATIENCE)])
    assert until((tmp_path / "reads").exists)
    run_hopstep("cancel", lines(tmp_path / "callers")[0], cluster=nodes)
    with pytest.raises(TaskCancelledError):
        value_of(second)


@functools.cache
def kept_shards(folder, way):
    task = hopstep.remote(node="n0", num_cpus=0)
    if way == "result":
        return task(lambda: [load.remote(folder)]).remote()
    if way == "a child's put":
        return hopstep.get(task(lambda: hopstep.put([load.remote(folder)])).remote())
    shards = hopstep.put([load.remote(folder)])
    if way == "a put in a result":
        hopstep.wait([shards := task(lambda box: box).remote([shards])])
    for _ in range({"two puts": 1, "ten puts": 9}.get(way, 0)):
        shards = hopstep.put([shards])
    return shards


@pytest.mark.parametrize(
    "way", ["put", "result", "two puts", "ten puts", "a child's put", "a put in a result"]
)
def test_a_cancel_leaves_no_ref_inside_a_kept_one_to_later_jobs(nodes, tmp_path, way):
    @hopstep.remote(node="n0")
    def add(shards):
        note(tmp_path / "adding")
        while isinstance(shards, list):
            shards = hopstep.get(*shards)
        return shards

    total = hopstep.remote(node="n1")(lambda: add.remote(kept_shards(tmp_path, way)))
    first = hopstep.submit(total)
    assert until((tmp_path / "adding").exists)
    assert first.cancel()
    note(tmp_path / "go")
    assert value_of(hopstep.submit(total).result(PATIENCE)) == 120


def test_a_users_cancel_ends_jobs_that_have_returned_kept_refs(make_cluster, tmp_path):
    @hopstep.remote(node="n0", max_retries=0)
    def order():
        refs = [hopstep.get(price.remote(tmp_path))]
        note(tmp_path / "ordered")
        return refs

    cluster = make_cluster(2, 1, node="n0")
    jobs = []
    for count in 1, 2:
        jobs.append(hopstep.submit(order))
        assert until(lambda count=count: len(lines(tmp_path / "ordered")) == count)
    # This follows the second job's verdict.
    hopstep.get(hopstep.remote(node="n0")(abs).remote(0), timeout=PATIENCE)
    run_hopstep("cancel", "--user", "operator", cluster=cluster)
    note(tmp_path / "go")
    for job in jobs:
        with pytest.raises(TaskCancelledError):
            job.result(PATIENCE)
