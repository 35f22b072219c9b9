"""The examples in the README and the manual run as they are written, and their links are alive.

The known issues and the expected failures agree.

Examples that need more are run beside their subjects: the transcripts and the editor's settings
in `front`, and the systemd unit in `cluster`.
"""

import os
import re
import subprocess
import sys
import tomllib

import pytest

from support import PAGES, ROOT, environment, examples, run_hopstep, run_script


@pytest.fixture
def shell(tmp_path):
    """Runs a shell example in the test's folder, which stands in for /tmp."""

    def run(example, cluster=None):
        path = os.path.dirname(sys.executable) + os.pathsep + os.environ["PATH"]
        done = subprocess.run(
            ["sh", "-e", "-c", example.replace("/tmp/", f"{tmp_path}/")],
            env=environment(cluster, PATH=path),
            cwd=tmp_path,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=90,
            check=False,
        )
        assert (done.returncode, done.stderr) == (0, ""), done.stdout
        return done.stdout

    return run


def python_of(page):
    source = "\n".join(examples(page, "python"))
    marks = [pytest.mark.debugger] if re.search(r"hopstep\.debug|record=", source) else []
    return pytest.param(source, id=page, marks=marks)


@pytest.mark.parametrize("source", [python_of(page) for page in PAGES if examples(page, "python")])
def test_a_pages_python_runs_as_one_script(source, write_script):
    assert run_script(write_script(source)).stderr == ""


def test_a_local_cluster_goes_up_and_down_and_takes_credentials(shell, tmp_path):
    [up_and_down] = examples("docs/cluster.md", "sh", "hopstep up")
    [credentials] = examples("docs/security.md", "sh")
    up, down = up_and_down.rstrip().rsplit("\n", 1)
    try:
        assert shell(up).count(" up ") == 4
        assert shell(credentials).endswith("Revoked ada.\n")
        assert "4 nodes stopped" in shell(down)
    finally:
        run_hopstep("down", "--dir", tmp_path / "kestrel", check=False)


def test_credentials_for_real_machines_are_made_without_them(shell, tmp_path):
    shell(*examples("docs/cluster.md", "sh", "hopstep credentials create"))
    assert {"cluster.json", "node.pem"} <= set(os.listdir(tmp_path / "kestrel"))


@pytest.mark.debugger
def test_the_debugger_takes_commands_from_a_file_and_a_pipe(shell, shared_cluster, write_script):
    write_script(*examples("README.md", "python"))
    write_script("break price_route\n", "commands.txt")
    output = shell(*examples("docs/terminal.md", "", "hopstep debug -x"), shared_cluster)
    assert "Breakpoint 1 in price_route" in output and "\nkm = " in output


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_every_link_leads_somewhere():
    for page in [*(ROOT / name for name in PAGES), *ROOT.glob("journal/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / path if path else page
            assert target.exists(), f"{page.name} links to {path}"
            assert not anchor or anchor in anchors(target), f"{page.name} links to #{anchor}"


def test_the_architecture_page_names_real_files_and_lists_every_crate_above_its_dependencies():
    files, crates = (ROOT / "docs/architecture.md").read_text().split("## Crates")
    for path in re.findall(r"`(\S+/\S+\.rs)`", files):
        assert (ROOT / "crates" / path).exists()
    cells = re.findall(r"^\| (`.*?) \|", crates, re.MULTILINE)
    rows = {name: row for row, cell in enumerate(cells) for name in re.findall(r"\w+", cell)}
    for manifest in ROOT.glob("crates/*/Cargo.toml"):
        row = rows[manifest.parent.name]
        for needed in tomllib.loads(manifest.read_text())["dependencies"]:
            assert not needed.startswith("hopstep-") or rows[needed.partition("-")[2]] > row


def names_in_known_issues():
    page = (ROOT / "docs/known-issues.md").read_text()
    rows = [line for line in page.splitlines() if line.startswith("| ")]
    return {name for row in rows for name in re.findall(r"`(\w+_\w+)`", row.split(" | ")[-1])}


def test_every_test_that_the_known_issues_name_exists():
    files = [*ROOT.glob("tests/**/*.py"), *ROOT.glob("crates/**/*.rs")]
    defined = {name for it in files for name in re.findall(r"(?:def|fn) (\w+)", it.read_text())}
    assert names_in_known_issues()
    assert names_in_known_issues() - defined - {it.stem for it in files} == set()


@pytest.mark.debugger
def test_every_expected_failure_has_a_row_in_the_known_issues():
    collected = subprocess.run(
        [sys.executable, "-m", "pytest", "--collect-only", "-q", "-m", "xfail", "tests"],
        cwd=ROOT,
        capture_output=True,
        text=True,
        check=False,
    )
    assert collected.returncode == 0, collected.stdout
    expected_failures = set(re.findall(r"^tests/\S+?::(\w+)", collected.stdout, re.MULTILINE))
    assert expected_failures
    expected_failures.remove("test_script_of_an_open_bug")
    expected_failures.update(re.findall(r"::test_script_of_an_open_bug\[(\w+)", collected.stdout))
    assert expected_failures - names_in_known_issues() == set()
