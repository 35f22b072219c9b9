"""Running the `hopstep` command and users' scripts."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import psutil

# As with the installed command, the working folder is not searched for modules.
HOPSTEP = [sys.executable, "-P", "-m", "hopstep"]


def environment(cluster: os.PathLike[str] | None = None, **extra: str) -> dict[str, str]:
    """This process's environment, with `$HOPSTEP_CLUSTER` naming `cluster` or unset."""
    env = {name: value for name, value in os.environ.items() if name != "HOPSTEP_CLUSTER"}
    if cluster is not None:
        env["HOPSTEP_CLUSTER"] = os.fspath(cluster)
    return env | extra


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


def signal_machine(pid: int, number: signal.Signals) -> None:
    """Signals a node's group and all below it, as each worker leads a group of its own."""
    with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
        node = psutil.Process(pid)
        # Listed before, so that all get it together, and after, for what was forked meanwhile.
        before = node.children(recursive=True)
        # Workers thaw first, or an evicted node would have a head start in killing them.
        is_thaw = number == signal.SIGCONT
        _signal_each(before if is_thaw else [], number)
        os.killpg(pid, number)
        _signal_each([] if is_thaw else before, number)
        _signal_each(set(node.children(recursive=True)) - set(before), number)


def _signal_each(processes: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)
