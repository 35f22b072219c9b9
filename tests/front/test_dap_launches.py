"""Launch configurations, as editors and people write them."""

import contextlib
import sys

import pytest
from front_support import Editor


@pytest.fixture
def editor(shared_cluster):
    with contextlib.closing(Editor(shared_cluster)) as editor:
        yield editor


def test_a_module_gets_its_env_file_its_python_and_its_command_line(editor, write_script, tmp_path):
    text = """
        import os, sys
        print([os.getenv(it) for it in ("STAGE", "KEY", "KM", "VIA")], sys.argv[1:])
    """
    write_script(text, "job.py")
    write_script("\ufeff# Staging\r\nexport STAGE=staging\r\nKEY='a $b'\r\nKM=1\r\n", "staging.env")
    python = write_script(f'#!/bin/sh\nVIA=wrapper exec {sys.executable} "$@"\n', "bin/python")
    python.chmod(0o755)
    fields = {"envFile": "staging.env", "env": {"KM": 5}, "args": "--to 'Port Said'"}
    others = {"name": "job", "__sessionId": "1", "justMyCode": False}
    editor.start("launch", module="job", cwd=str(tmp_path), python="bin/python", **fields, **others)
    editor.ask("configurationDone")
    editor.ends_with("['staging', 'a $b', '5', 'wrapper'] ['--to', 'Port Said']\n")
    assert "ignores these fields: justMyCode\n" in editor.output


def test_an_error_names_its_field_and_the_adapter_goes_on(editor, write_script, tmp_path):
    script = write_script("import sys\nprint('ran', sys.argv[1:])\n")
    editor.ask("initialize", adapterID="hopstep")
    for field, value in [
        ("envFile", str(tmp_path / "missing.env")),
        ("envFile", str(write_script("STAGE staging\n", "broken.env"))),
        ("env", {"KM": [5]}),
        ("env", "KM=5"),
        ("args", "'open"),
        ("cwd", str(tmp_path / "moved")),
        ("python", str(tmp_path / "moved")),
        ("module", "job"),
        ("stopOnEntry", "yes"),
    ]:
        refusal = editor.response("launch", program=str(script), **{field: value})
        assert not refusal["success"]
        assert field in refusal["message"].replace(str(tmp_path), "")
    editor.ask("launch", program=str(script), env=[], args=["--km", 5])
    editor.ask("configurationDone")
    editor.ends_with("ran ['--km', '5']\n")
