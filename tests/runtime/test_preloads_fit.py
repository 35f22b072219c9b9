"""A preloaded library is what the worker's own import would have given, or it is not used."""

import site
import time
import venv

import pytest

from known_issues.open_bugs import expect, known
from support import processes, run_script

# A quicker import is not preloaded.
SLOW = "import time\ntime.sleep(0.02)\n"
# Each task has a new worker, so the later ones start warm.
MAIN = """
import hopstep, m
from hopstep.exceptions import StateError, VersionMismatchError
hopstep.init({})
task, answers = hopstep.remote(m.f).options(max_calls=1), set()
for _ in range(25):
    try:
        answers.add(hopstep.get(task.remote()))
    except (StateError, VersionMismatchError):
        pass
print(sorted(answers - {{m.f()}}))
"""


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


@pytest.fixture
def packages(make_cluster, tmp_path):
    """A node with an environment of its own, and that one's `site-packages`."""
    venv.create(tmp_path / "venv", symlinks=True)
    folder = next(tmp_path.glob("venv/lib/*/site-packages"))
    write(folder, {"outer.pth": f"import site; site.addsitedir({site.getsitepackages()[0]!r})\n"})
    (more := tmp_path / "more" / "site-packages").mkdir(parents=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(processes, "HOPSTEP", [tmp_path / "venv/bin/python", "-m", "hopstep"])
        patch.setenv("PYTHONPATH", str(more), prepend=":")
        patch.setenv("PYTHONDONTWRITEBYTECODE", "1")
        return make_cluster(1, 1, connect=False), folder


@pytest.fixture
def install(packages):
    return lambda files: write(packages[1], files)


@pytest.fixture
def wrong_answers(packages, tmp_path, monkeypatch):
    """Runs a new client, and gives the answers of its tasks that the plain call does not give."""
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/more/site-packages:{packages[1]}", prepend=":")
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")

    def run(module, files=None, options=""):
        app = tmp_path / "app"
        write(app, {"main.py": MAIN.format(options), "m.py": module, **(files or {})})
        return run_script(app / "main.py", cluster=packages[0], cwd=app).stdout.strip()

    return run


@pytest.mark.parametrize("place", ["environment", "path"])
def test_a_new_client_gets_the_upgraded_package(packages, wrong_answers, tmp_path, place):
    folder = packages[1] if place == "environment" else tmp_path / "more" / "site-packages"
    module = "import tariffs\ndef f(): return tariffs.rate()"
    write(folder, {"tariffs-1.0.dist-info/RECORD": "", "tariffs.py": SLOW + "def rate(): return 1"})
    assert wrong_answers(module) == "[]"
    (folder / "tariffs-1.0.dist-info").rename(folder / "tariffs-2.0.dist-info")
    write(folder, {"tariffs.py": SLOW + "def rate(): return 22"})
    assert wrong_answers(module) == "[]"


def test_a_preloaded_library_uses_the_clients_module(install, wrong_answers):
    quotes = SLOW + "import pricing\ndef quote(): return pricing.rate()"
    install({"pricing.py": "def rate(): return 100", "quotes.py": quotes})
    module = "import quotes\ndef f(): return quotes.quote()"
    assert wrong_answers(module, {"pricing.py": "def rate(): return 200"}) == "[]"


def test_another_clients_import_does_not_change_a_task(install, wrong_answers):
    install({"pay/__init__.py": SLOW + "BACKEND = ['charged']\ndef charge(): return BACKEND[-1]"})
    install({"pay/testing.py": SLOW + "import pay\npay.BACKEND.append('faked')"})
    assert wrong_answers("import pay.testing\ndef f(): return pay.charge()") == "[]"
    assert wrong_answers("import pay\ndef f(): return pay.charge()") == "[]"


def test_a_preloaded_library_sees_a_setting_from_before_its_import(install, wrong_answers):
    engine = SLOW + "from engine_options import MODE\ndef mode(): return MODE"
    install({"engine_options.py": "MODE = 'live'", "engine.py": engine})
    module = "import engine_options\nengine_options.MODE = 'test'\nimport engine\n"
    assert wrong_answers(module + "def f(): return engine.mode()") == "[]"


def test_a_preloaded_library_reads_its_file_in_the_working_dir(install, wrong_answers):
    reads = "import os\nHAS_FILE = os.path.exists('plotsrc')\ndef has_file(): return HAS_FILE"
    install({"plots.py": SLOW + reads})
    module = "import plots\ndef f(): return plots.has_file()"
    assert wrong_answers(module, {"plotsrc": "dark"}, "runtime_env={'working_dir': '.'}") == "[]"


def test_a_preloaded_library_has_the_real_stat(install, wrong_answers):
    install({"sizes.py": SLOW + "import os\nfrom os import stat\nHAS_FD = stat in os.supports_fd"})
    module = "import os, sizes\ndef f(): return sizes.stat is os.stat, sizes.HAS_FD, sizes.stat"
    assert wrong_answers(module, options="preload=['sizes']") == "[]"


def test_a_far_version_under_another_name_is_refused(install, wrong_answers, tmp_path, monkeypatch):
    install({"maps.py": "def version(): return 3", "maps_lite-3.4.dist-info/RECORD": "maps.py,,"})
    folder = tmp_path / "client" / "site-packages"
    write(folder, {"maps.py": "def version(): return 4", "maps-4.10.dist-info/RECORD": "maps.py,,"})
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    assert wrong_answers("import maps\ndef f(): return maps.version()") == "[]"


def test_a_folder_with_a_librarys_name_replaces_none_of_it(install, wrong_answers):
    install({"broker/__init__.py": "from broker.producer import send"})
    install({"broker/producer.py": "def send(): return 'library'"})
    module = "def f():\n    import broker\n    return broker.send()"
    assert wrong_answers(module, {"broker/producer.py": "def send(): return 'demo'"}) == "[]"


def test_a_new_client_gets_a_changed_module_that_only_a_library_imports(install, wrong_answers):
    module = "import quotes\ndef f(): return quotes.RATE"
    install({"quotes.py": SLOW + "from pricing import RATE", "pricing.py": "RATE = 1"})
    assert wrong_answers(module) == "[]"
    install({"pricing.py": "RATE = 22", "pricing-2.0.dist-info/RECORD": ""})
    assert wrong_answers(module) == "[]"


ENGINE = """
import os, pathlib, engine_options
try: from turbo import SPEED
except ImportError: SPEED = 0
FOUND = engine_options.MODE, SPEED, (pathlib.Path.cwd() / "enginerc").exists(), *engine_options.ALL
"""
BEFORE = {
    "setting": "import engine_options\nengine_options.MODE = 'test'",
    "path": "sys.path.insert(0, HERE + '/vendor/site-packages')",
    "barred module": "sys.modules['turbo'] = None",
    "folder": "os.chdir(HERE + '/vendor')",
    "container": "import engine_options\nengine_options.ALL.append(1)",
}


@pytest.mark.parametrize("name", BEFORE)
def test_what_precedes_an_import_counts_though_another_client_had_it_preloaded(
    install, wrong_answers, name
):
    install({"engine.py": SLOW + ENGINE, "turbo.py": "SPEED = 1"})
    install({"engine_options.py": "MODE, ALL = 'live', []"})
    module = "import os, sys\nHERE = os.path.dirname(__file__)\n{}\n"
    module += "import engine\ndef f(): return engine.FOUND"
    files = {"vendor/site-packages/turbo.py": "SPEED = 2", "vendor/enginerc": ""}
    assert wrong_answers(module.format(""), files) == "[]"
    assert wrong_answers(module.format(BEFORE[name])) == "[]"


@known("a server is chosen by the set of its modules", always=False)
def test_another_clients_order_of_imports_does_not_change_a_task(install, wrong_answers):
    install({"host.py": "PLUGINS = []"})
    install({f"{it}.py": f"{SLOW}import host\nhost.PLUGINS.append(__name__)" for it in "ab"})
    module = "import {}, host\ndef f(): return host.PLUGINS[-1]"
    assert wrong_answers(module.format("a, b")) == "[]"
    expect(wrong_answers(module.format("b, a")), "[]")


ELSEWHERE = "Requires-Dist: colours; sys_platform == 'win32'"


@pytest.mark.parametrize(
    ("nodes", "clients", "allowed", "is_refused"),
    [
        ("3.4", "4.10", [], True),
        ("3.4", "3.5", [], True),
        ("3.4.1", "3.4.2", [], False),
        ("3.4", "4.10", ["maps"], False),
        ("3.4", "4.10", ["routes"], False),
        ("2025.4", "2026.1", [], True),
    ],
)
def test_a_far_version_of_a_dependency_is_refused(
    install, wrong_answers, tmp_path, monkeypatch, nodes, clients, allowed, is_refused
):
    install({"routes.py": "from maps import SIDE", "maps.py": "SIDE = 'node'"})
    install({"routes-1.0.dist-info/METADATA": f"Requires-Dist: Road_Atlas>=1\n{ELSEWHERE}"})
    install({"colours-1.0.dist-info/RECORD": ""})
    install({"road_atlas-1.0.dist-info/METADATA": "Requires-Dist: maps\nRequires-Dist: routes"})
    install({f"maps-{nodes}.dist-info/RECORD": ""})
    folder = tmp_path / "client" / "site-packages"
    write(folder, {"colours-2.0.dist-info/RECORD": ""})
    write(folder, {"maps.py": "SIDE = 'client'", f"maps-{clients}.dist-info/RECORD": ""})
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    module = "import routes\ndef f(): return routes.SIDE"
    wrong = wrong_answers(module, options=f"allow_versions={allowed}")
    assert wrong == ("[]" if is_refused else "['node']")


@known("only the dependencies that a package declares are compared")
def test_a_far_version_of_an_undeclared_dependency_is_refused(
    install, wrong_answers, tmp_path, monkeypatch
):
    install({"routes.py": "from maps import VERSION", "maps.py": "VERSION = 3"})
    install({"maps-3.4.dist-info/RECORD": ""})
    folder = tmp_path / "client" / "site-packages"
    write(folder, {"maps.py": "VERSION = 4", "maps-4.10.dist-info/RECORD": ""})
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    expect(wrong_answers("import routes\ndef f(): return routes.VERSION"), "[]")


def test_another_years_version_of_an_allowed_dependency_refuses_no_task(
    install, wrong_answers, tmp_path, monkeypatch
):
    install({"routes.py": "from maps import SIDE", "maps.py": "SIDE = 'x'"})
    install({"routes-1.0.dist-info/METADATA": "Requires-Dist: maps"})
    install({"maps-2025.4.dist-info/RECORD": ""})
    folder, log = tmp_path / "client" / "site-packages", tmp_path / "log"
    write(folder, {"maps.py": "SIDE = 'x'", "maps-2026.1.dist-info/RECORD": ""})
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    module = "import routes\ndef f():\n    with open({!r}, 'a') as it: it.write(routes.SIDE)"
    assert wrong_answers(module.format(str(log)), options="allow_versions=['maps']") == "[]"
    assert log.read_text() == "x" * 26


def test_an_edit_deep_in_a_preloaded_package_reaches_tasks(install, wrong_answers):
    install({"pay/__init__.py": SLOW + "from pay.rates import rate"})
    install({"pay/rates/__init__.py": "def rate(): return 1"})
    module = "import pay\ndef f(): return pay.rate()"
    assert wrong_answers(module) == "[]"
    install({"pay/rates/__init__.py": "def rate(): return 22"})
    assert wrong_answers(module) == "[]"


def test_a_far_version_of_a_namespaces_second_package_is_refused(
    install, wrong_answers, tmp_path, monkeypatch
):
    def cloud(version):
        files = dict.fromkeys(["cloud/files.py", "cloud/queues.py"], f"VERSION = {version}")
        return files | {f"cloud_kit-{version}.0.dist-info/RECORD": ",,\n".join(files)}

    install(cloud(1))
    write(folder := tmp_path / "client" / "site-packages", cloud(2))
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    module = "import cloud.{0}\ndef f(): return cloud.{0}.VERSION"
    assert wrong_answers(module.format("files")) == "[]"
    assert wrong_answers(module.format("queues")) == "[]"


@known("the fork server has imported the library, and nothing says that its import read the clock")
def test_a_preloaded_librarys_time_of_import_is_not_from_before_its_client(install, wrong_answers):
    install({"uptime.py": SLOW + "BEGAN = time.time()"})
    module = "import uptime\ndef f(): return uptime.BEGAN > {}"
    assert wrong_answers(module.format(0)) == "[]"
    expect(wrong_answers(module.format(time.time())), "[]")
