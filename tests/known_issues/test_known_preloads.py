"""Open bugs: a library that a fork server has imported differs from a worker's own import."""

import site
import venv

import pytest
from open_bugs import expect, known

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


@known("a server looks for upgrades after it forks, and in its own environment only", always=False)
@pytest.mark.parametrize("place", ["environment", "path"])
def test_a_new_client_gets_the_upgraded_package(packages, wrong_answers, tmp_path, place):
    folder = packages[1] if place == "environment" else tmp_path / "more" / "site-packages"
    module = "import tariffs\ndef f(): return tariffs.rate()"
    write(folder, {"tariffs-1.0.dist-info/RECORD": "", "tariffs.py": SLOW + "def rate(): return 1"})
    assert wrong_answers(module) == "[]"
    (folder / "tariffs-1.0.dist-info").rename(folder / "tariffs-2.0.dist-info")
    write(folder, {"tariffs.py": SLOW + "def rate(): return 22"})
    expect(wrong_answers(module), "[]")


@known("a server imports a library with none of the client's modules", always=False)
def test_a_preloaded_library_uses_the_clients_module(install, wrong_answers):
    quotes = SLOW + "import pricing\ndef quote(): return pricing.rate()"
    install({"pricing.py": "def rate(): return 100", "quotes.py": quotes})
    module = "import quotes\ndef f(): return quotes.quote()"
    expect(wrong_answers(module, {"pricing.py": "def rate(): return 200"}), "[]")


@known("servers are shared by a library's top-level name", always=False)
def test_another_clients_import_does_not_change_a_task(install, wrong_answers):
    install({"pay/__init__.py": SLOW + "BACKEND = ['charged']\ndef charge(): return BACKEND[-1]"})
    install({"pay/testing.py": SLOW + "import pay\npay.BACKEND.append('faked')"})
    assert wrong_answers("import pay.testing\ndef f(): return pay.charge()") == "[]"
    expect(wrong_answers("import pay\ndef f(): return pay.charge()"), "[]")


@known("a server's import precedes the module's statements", always=False)
def test_a_preloaded_library_sees_a_setting_from_before_its_import(install, wrong_answers):
    engine = SLOW + "from engine_options import MODE\ndef mode(): return MODE"
    install({"engine_options.py": "MODE = 'live'", "engine.py": engine})
    module = "import engine_options\nengine_options.MODE = 'test'\nimport engine\n"
    expect(wrong_answers(module + "def f(): return engine.mode()"), "[]")


@known("a server imports in the node's folder", always=False)
def test_a_preloaded_library_reads_its_file_in_the_working_dir(install, wrong_answers):
    reads = "import os\nHAS_FILE = os.path.exists('plotsrc')\ndef has_file(): return HAS_FILE"
    install({"plots.py": SLOW + reads})
    module = "import plots\ndef f(): return plots.has_file()"
    expect(wrong_answers(module, {"plotsrc": "dark"}, "runtime_env={'working_dir': '.'}"), "[]")


def test_a_far_version_under_another_name_is_refused(install, wrong_answers, tmp_path, monkeypatch):
    install({"maps.py": "def version(): return 3", "maps_lite-3.4.dist-info/RECORD": "maps.py,,"})
    folder = tmp_path / "client" / "site-packages"
    write(folder, {"maps.py": "def version(): return 4", "maps-4.10.dist-info/RECORD": "maps.py,,"})
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")
    expect(wrong_answers("import maps\ndef f(): return maps.version()"), "[]")


def test_a_folder_with_a_librarys_name_replaces_none_of_it(install, wrong_answers):
    install({"broker/__init__.py": "from broker.producer import send"})
    install({"broker/producer.py": "def send(): return 'library'"})
    module = "def f():\n    import broker\n    return broker.send()"
    expect(wrong_answers(module, {"broker/producer.py": "def send(): return 'demo'"}), "[]")
