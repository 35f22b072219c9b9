"""Running the `hopstep` command and users' scripts."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import psutil

# As with the installed command, the working folder is not searched for modules.
HOPSTEP = [sys.executable, "-P", "-m", "hopstep"]


def environment(cluster: os.PathLike[str] | None = None, **extra: str) -> dict[str, str]:
    """This process's environment, with `$HOPSTEP_CLUSTER` naming `cluster` or unset."""
    env = {name: value for name, value in os.environ.items() if name != "HOPSTEP_CLUSTER"}
    if cluster is not None:
        env["HOPSTEP_CLUSTER"] = os.fspath(cluster)
    return env | {"PYTHONFAULTHANDLER": "1"} | extra


def _run(
    command: Sequence[object],
    *,
    cluster: os.PathLike[str] | None = None,
    check: bool = True,
    timeout: float = 90,
    input: str = "",
    cwd: Path | None = None,
    env: Mapping[str, str] | None = None,
) -> subprocess.CompletedProcess[str]:
    done = subprocess.run(
        [str(word) for word in command],
        env=environment(cluster, **(env or {})),
        input=input,
        cwd=cwd,
        timeout=timeout,
        capture_output=True,
        text=True,
        check=False,
    )
    assert not check or done.returncode == 0, (
        f"{done.args} exited with {done.returncode}\n{done.stdout}\n{done.stderr}"
    )
    return done


def run_hopstep(*args: object, **options) -> subprocess.CompletedProcess[str]:
    """Runs `hopstep ARGS`. Options: `cluster`, `check`, `timeout`, `input`, `cwd`, `env`."""
    return _run([*HOPSTEP, *args], **options)


def run_script(script: Path, *args: object, **options) -> subprocess.CompletedProcess[str]:
    """Runs `python SCRIPT ARGS`, with the options of `run_hopstep`."""
    return _run([sys.executable, script, *args], **options)


def is_running(pid: int) -> bool:
    """Whether the process exists and is not a zombie."""
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def suspend(process: subprocess.Popen[Any]) -> None:
    """Returns once it has stopped. Until one thread takes the signal, the others run on."""
    os.kill(process.pid, signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def in_session(leader: int) -> set[int]:
    """It reads no process's files, which on a busy machine can stretch a freeze by seconds."""
    found = set()
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(pid) == leader:
                found.add(pid)
    return found


def _on_machine(node: int) -> set[int]:
    """Its session, and whatever below that has begun one of its own."""
    found = in_session(node)
    unvisited = list(found)
    while unvisited:
        with contextlib.suppress(OSError):
            for file in Path(f"/proc/{unvisited.pop()}/task").iterdir():
                with contextlib.suppress(OSError):
                    new = set(map(int, (file / "children").read_text().split())) - found
                    found |= new
                    unvisited += new
    return found


def signal_machine(pid: int, number: signal.Signals) -> None:
    """Signals a node and all below it, as each worker has a group of its own."""
    with contextlib.suppress(ProcessLookupError):
        assert os.getsid(pid) == pid
        # Listed before, so that all get it together, and after, for what was forked meanwhile.
        before = _on_machine(pid) - {pid}
        # Workers thaw first, or an evicted node would have a head start in killing them.
        is_thaw = number == signal.SIGCONT
        _signal_each(before if is_thaw else [], number)
        os.killpg(pid, number)
        _signal_each([] if is_thaw else before, number)
        _signal_each(_on_machine(pid) - before - {pid}, number)


def _signal_each(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
