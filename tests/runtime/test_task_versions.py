"""A task uses the client's version of a package, on whichever node has it, or fails."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from support import PATIENCE, Cluster, eventually, run_hopstep, run_script

HEAD = """
import hopstep
from hopstep.exceptions import VersionMismatchError

def call(function, *args, **options):
    try:
        return hopstep.get(hopstep.remote(function).options(**options).remote(*args))
    except VersionMismatchError as error:
        return error.cause

def at_once():
    import tariffs
    return tariffs.VERSION

def by_helper():
    return at_once()
"""


def install(folder, version, file="tariffs/__init__.py", name="Freight_Tariffs"):
    """Gives the folder for `PYTHONPATH`."""
    site = folder / "site-packages"
    about = site / f"{name}-{version}.dist-info"
    about.mkdir(parents=True)
    (about / "RECORD").write_text(f"{about.name}/RECORD,,\n{file},,\n")
    (site / file).parent.mkdir(parents=True, exist_ok=True)
    text = f"import time\ntime.sleep(0.01)\nVERSION = {version!r}\nclass Rate: version = VERSION\n"
    (site / file).write_text(text)
    return str(site)


@pytest.fixture(scope="module")
def mixed(tmp_path_factory):
    """n0 to n3 have 1.0.0, n4 has 2.1.0, and n5 has none."""
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("mixed"), 1, 1)) as cluster:
        for nodes, version in (4, "1.0.0"), (5, "2.1.0"), (6, None):
            folder = tmp_path_factory.mktemp("node")
            if version:
                install(folder, version)
            install(folder, "1.0", "zones.py", "zones")
            site = install(folder, "1.0", "acme/maps/__init__.py", "acme_maps")
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("PYTHONPATH", site, prepend=":")
                cluster.names = [f"n{it}" for it in range(nodes)]
                cluster.up()
        yield cluster


@pytest.fixture
def run(mixed, write_script, tmp_path):
    def run(script, *package):
        env = {"PYTHONPATH": install(tmp_path, *package)}
        return run_script(write_script(HEAD + script, "app/main.py"), cluster=mixed, env=env)

    return run


def test_tasks_find_the_one_node_that_has_the_clients_version(run, write_script):
    fallback = "try: from tariffs import VERSION\nexcept Exception: VERSION = 'none'\n"
    write_script(fallback + "def version(): return VERSION", "app/careful.py")
    script = """
import careful, tariffs
spread = hopstep.remote(by_helper).options(scheduling_strategy="SPREAD")
print({
    call(at_once, max_retries=0),
    call(lambda: tariffs.VERSION, max_retries=0),
    call(lambda rate: rate.version, hopstep.put(tariffs.Rate()), max_retries=0),
    call(by_helper, max_retries=1),
    *hopstep.get([spread.remote() for _ in range(500)]),
    *call(lambda: hopstep.get([spread.remote() for _ in range(50)]), node="n0"),
    hopstep.submit(hopstep.remote(by_helper)).result(),
})
print({type(call(careful.version, node="n0")).__name__ for _ in range(3)}, call(abs, 0, node="n0"))
"""
    done = run(script, "2.1.0")
    assert (done.stdout, done.stderr) == ("{'2.1.0'}\n{'VersionMismatchError'} 0\n", "")


def test_later_tasks_pass_by_the_nodes_that_were_unfit(run):
    script = """
@hopstep.remote(scheduling_strategy="SPREAD")
def loud():
    print("began")
    return at_once()
assert {hopstep.get(loud.remote()) for _ in range(40)} == {"2.1.0"}
"""
    assert 40 <= run(script, "2.1.0").stdout.count("began") <= 45


def test_a_task_that_fits_no_node_fails_and_the_others_run(run):
    script = """
import tariffs
print(call(at_once, node="n1"))
# The error is that of the last node tried, which may be the one with no such package.
errors = [call(it, max_retries=-1) for it in [at_once, by_helper] * 3]
of_nodes = {repr(call(at_once, node=f"n{it}")) for it in range(6)}
print([it for it in map(repr, errors) if it not in of_nodes], call(abs, 0))
print(*sorted(it.partition("(")[0] for it in of_nodes if "freight-tariffs 2.2.0" in it))
print(isinstance(call(at_once, node="n5"), ModuleNotFoundError))
"""
    assert run(script, "2.2.0").stdout.splitlines() == [
        "the client has freight-tariffs 2.2.0, and node n1 has 1.0.0. Install"
        " freight-tariffs==2.2.0 on the nodes,"
        ' or call hopstep.init(allow_versions=["freight-tariffs"])',
        "[] 0",
        "PackageMissingError" + " VersionMismatchError" * 5,
        "True",
    ]


def test_a_task_with_no_retries_never_begins_twice(run):
    script = "print(call(lambda: print('began') or at_once(), max_retries=0))"
    output = run(script, "3.0").stdout
    assert output.count("began") == 1 and "the client has freight-tariffs 3.0" in output


def test_a_preloaded_package_is_compared_too(run):
    script = """
import sys
hopstep.init(allow_versions="*")
while not call(lambda: ("tariffs" in sys.modules, at_once())[0], node="n2", max_calls=1): pass
hopstep.shutdown()
hopstep.init()
print(call(by_helper, node="n2"))
"""
    assert "node n2 has 1.0.0" in run(script, "3.0").stdout


@pytest.mark.parametrize(
    ("module", "file"), [("zones", "zones.py"), ("acme.maps", "acme/maps/__init__.py")]
)
def test_a_single_module_and_a_part_of_a_namespace_are_compared(run, module, file):
    script = f"import {module}\nprint(call(lambda: {module}.VERSION))"
    assert " has 1.0. " in run(script, "1.1rc1", file, module.replace(".", "_")).stdout


def test_allowed_packages_are_not_compared(run):
    script = """
for allowed in ["tariffs"], ("Freight.Tariffs",), "*", ["other"]:
    with hopstep.init(allow_versions=allowed):
        print(call(at_once, node="n0") == "1.0.0")
for bad in "tariffs", [1], True:
    try: hopstep.init(allow_versions=bad)
    except TypeError as error: print("allow_versions" in str(error))
"""
    assert run(script, "3.0").stdout.split() == ["True"] * 3 + ["False"] + ["True"] * 3


def test_another_patch_version_is_mentioned_once(run):
    script = "hopstep.init(log_to_driver=False)\n"
    done = run(script + "print({call(by_helper, node=f'n{it}') for it in range(4)})", "1.0.7")
    assert done.stdout == "{'1.0.0'}\n"
    assert done.stderr == "hopstep: the client has freight-tariffs 1.0.7, and its tasks use 1.0.0\n"


@pytest.mark.debugger
def test_a_step_lands_on_the_node_that_has_the_clients_version(run):
    script = """
from hopstep.debug import Session

@hopstep.remote(node="n0")
def parent():
    return hopstep.get(child.remote(Rate)), hopstep.get(hopstep.remote(by_helper).remote())

from tariffs import Rate
Rate, child = hopstep.put(Rate), hopstep.remote(lambda rate: rate.version)
with Session() as s:
    s.break_at("parent")
    with s.marking():
        ref = parent.remote()
    stop = s.wait().into()
    print(stop.node)
print(hopstep.get(ref))
"""
    assert run(script, "2.1.0").stdout == "n4\n('2.1.0', '2.1.0')\n"


def test_tasks_wait_for_the_only_fit_node_to_return(run, mixed, tmp_path, monkeypatch):
    script = """
import os, time
@hopstep.remote(scheduling_strategy="SPREAD")
def work(number):
    version = at_once()
    os.makedirs(__file__ + ".began", exist_ok=True)
    while not os.path.exists(__file__ + ".go"): time.sleep(0.01)
    return number, version
refs, jobs = [work.remote(n) for n in range(300)], [hopstep.submit(work, n) for n in range(10)]
assert hopstep.get(refs) == [(n, "2.1.0") for n in range(300)]
assert [it.result() for it in jobs] == [(n, "2.1.0") for n in range(10)]
"""
    path = psutil.Process(mixed.pid("n4")).environ()["PYTHONPATH"]
    with ThreadPoolExecutor() as pool:
        client = pool.submit(run, script, "2.1.0")
        eventually((tmp_path / "app/main.py.began").exists)
        mixed.kill("n4")
        mixed.wait_for_state("n4", "lost")
        (tmp_path / "app/main.py.go").touch()
        monkeypatch.setenv("PYTHONPATH", path)
        mixed.up()
        client.result()


def test_a_saved_job_waits_through_an_upgrade_for_a_node_that_fits(
    make_cluster, write_script, tmp_path, monkeypatch
):
    old, new = install(tmp_path / "old", "1.0.0"), install(tmp_path / "new", "2.0.0")
    script = f"""
import os, sys, time, tariffs
def quote():
    while not os.path.exists("{tmp_path}/go"):
        time.sleep(0.02)
    return tariffs.VERSION
job = hopstep.submit(hopstep.remote(quote), key="quote")
if os.path.exists("{tmp_path}/go"):
    print(job.result())
"""
    script = write_script(HEAD + script, "app/main.py")

    def start(nodes, site):
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", site, prepend=":")
            cluster.names = [f"n{it}" for it in range(nodes)]
            cluster.up()

    cluster = make_cluster(1, 1, connect=False)
    cluster.kill("n0")
    start(1, old)
    run_script(script, cluster=cluster, env={"PYTHONPATH": old})
    cluster.kill("n0")
    start(1, new)
    eventually(
        lambda: "VersionMismatchError" in run_hopstep("failures", cluster=cluster).stdout, PATIENCE
    )
    start(2, old)
    (tmp_path / "go").touch()
    assert run_script(script, cluster=cluster, env={"PYTHONPATH": old}).stdout == "1.0.0\n"


def test_a_package_with_no_metadata_is_compared_by_its_text(
    make_cluster, write_script, tmp_path, monkeypatch
):
    for side, version in ("node", 1), ("equal", 1), ("other", 2):
        write_script(f"VERSION = {version}", f"{side}/site-packages/tariffs.py")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "node/site-packages"))
    cluster = make_cluster(1, 1, connect=False)
    script = write_script(HEAD + "print(repr(call(at_once))[:20])", "app/main.py")
    for side, said in ("equal", "1\n"), ("other", "VersionMismatchError\n"):
        env = {"PYTHONPATH": str(tmp_path / side / "site-packages")}
        assert run_script(script, cluster=cluster, env=env).stdout == said
