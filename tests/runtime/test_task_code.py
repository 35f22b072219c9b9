"""A client's own code reaches the nodes by itself."""

import subprocess
import sys

import pytest

from support import environment, run_script


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda source: run_script(write_script(source), cluster=shared_cluster).stdout


def test_modules_that_the_code_names_reach_the_nodes_imported_or_not(run, write_script):
    write_script("import hopstep\n@hopstep.remote\ndef base(): return 1", "tariff.py")
    write_script("RATE = 2", "lazy.py")
    write_script("RATE = 3", "by_name.py")
    write_script("", "pack/__init__.py")
    write_script("from . import far\nRATE = far.RATE", "pack/near.py")
    write_script("RATE = 4", "pack/far.py")
    write_script("RATE = 5", "bare/inner/leaf.py")
    out = run("""
        import glob, os, hopstep, tariff

        @hopstep.remote
        def rates():
            import lazy, pack.near
            from bare.inner import leaf
            rest = [lazy, __import__("by_name"), pack.near, leaf]
            return [hopstep.get(tariff.base.remote()), *(module.RATE for module in rest)]

        hopstep.get(tariff.base.remote())
        for file in glob.glob(os.path.dirname(__file__) + "/**/*.py", recursive=True):
            os.remove(file)
        print(hopstep.get(rates.remote()))
    """)
    assert out == "[1, 2, 3, 4, 5]\n"


def test_two_versions_of_one_module_at_one_path_never_mix(shared_cluster, write_script):
    script = write_script("""
        import sys, hopstep, tariff
        print("imported", flush=True)
        for _ in sys.stdin:
            print(set(hopstep.get([tariff.rate.remote() for _ in range(40)])), flush=True)
    """)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    clients = {}
    try:
        for version in ("old", "newer"):
            module = f"import hopstep\n@hopstep.remote\ndef rate(): return {version!r}"
            write_script(module, "tariff.py")
            command = [sys.executable, "-B", script]
            clients[version] = subprocess.Popen(command, env=environment(shared_cluster), **pipes)
            assert clients[version].stdout.readline() == "imported\n"
        for _ in range(3):
            for client in clients.values():
                client.stdin.write("\n")
            for version, client in clients.items():
                assert client.stdout.readline() == f"{ {version} }\n"
    finally:
        for client in clients.values():
            client.communicate(timeout=30)


def test_modules_imported_or_reloaded_later_are_shipped(run):
    out = run("""
        import importlib, pathlib, sys, tempfile, hopstep
        sys.dont_write_bytecode = True
        print(hopstep.get(hopstep.remote(lambda: "first").remote()))
        with tempfile.TemporaryDirectory() as folder:
            sys.path.append(folder)
            source = "import hopstep\\n@hopstep.remote\\ndef version(): return %r"
            pathlib.Path(folder, "plugin.py").write_text(source % "imported")
            import plugin
            print(hopstep.get(plugin.version.remote()))
            pathlib.Path(folder, "plugin.py").write_text(source % "reloaded")
            importlib.reload(plugin)
            print(hopstep.get(plugin.version.remote()))
    """)
    assert out == "first\nimported\nreloaded\n"


@pytest.mark.parametrize(
    "start", [b"\xef\xbb\xbf# marked\r\n", b"# coding: latin-1\r\n"], ids=["bom", "latin-1"]
)
def test_tracebacks_show_the_clients_text_and_path(shared_cluster, write_script, start):
    script = write_script(
        """
        import os, hopstep, odd
        @hopstep.remote
        def call():
            odd.fail()  # in the script
        hopstep.init()
        for file in (odd.__file__, __file__):
            open(file, "w").write("stale\\n" * 9)
        try:
            hopstep.get(call.remote())
        except ValueError as error:
            print(error)
        """,
        "dossier à part/script.py",
    )
    line = "raise ValueError('café')"
    encoded = line.encode("latin-1" if b"latin" in start else "utf-8")
    script.with_name("odd.py").write_bytes(start + b"def fail():\r\n    " + encoded)
    out = run_script(script, cluster=shared_cluster, env={"PYTHONUTF8": "1"}).stdout
    assert f'{script.with_name("odd.py")}", line 3, in fail\n    {line}' in out
    assert "odd.fail()  # in the script" in out and "stale" not in out


def test_a_crowded_folder_does_not_crowd_out_what_is_imported(run, write_script, tmp_path):
    for index in range(6000):
        (tmp_path / f"clutter{index}.py").write_text("#" * 8000)
    write_script("RATE = 2", "zebra.py")
    out = run("""
        import hopstep
        @hopstep.remote
        def rate():
            import zebra
            return zebra.RATE
        print(hopstep.get(rate.remote()))
    """)
    assert out == "2\n"


def test_too_much_code_is_a_clear_error(shared_cluster, write_script):
    write_script("#" * (33 << 20), "huge.py")
    script = write_script("import hopstep, huge\nhopstep.remote(lambda: 1).remote()")
    assert "at most 32 MiB" in run_script(script, cluster=shared_cluster, check=False).stderr


def test_classes_of_the_script_come_back_as_themselves(run):
    out = run("""
        import dataclasses, hopstep
        hopstep.init()

        @dataclasses.dataclass
        class Quote:
            cents: int

        class NoRoute(Exception):
            pass

        @hopstep.remote
        def quote(cents):
            if cents < 0:
                raise NoRoute(cents)
            return Quote(cents)

        print(hopstep.get(quote.remote(5)) == Quote(5))
        try:
            hopstep.get(quote.remote(-1))
        except NoRoute as error:
            print(error.args)
    """)
    assert out == "True\n(-1,)\n"
