"""Profiles of a client, its node and their workers, as they run empty nested jobs under Callgrind.

Counters are zeroed after a warm-up, so start-up is left out. Valgrind must know `pidfd_open`.
"""

import os
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

import builds
import psutil

CLIENT = Path(__file__).with_name("instructions_client.py")
ROLES = ("client", "node", "workers")
WARM_UP_JOBS = 50
VALGRIND = (
    "valgrind --tool=callgrind --trace-children=yes --instr-atstart=no --separate-threads=yes "
    "--dump-instr=yes --dump-line=no --compress-pos=no --compress-strings=no "
    "--cache-sim=yes --I1=32768,8,64 --D1=32768,8,64 --LL=1048576,16,64"
)
ON_A_TASKS_PATH = re.compile(r"\nfn=.*(hopstep_runtime::owner::|_PyEval_EvalFrameDefault)")
"""The other threads watch memory and vote by the clock, so their counts follow the host's load."""


@dataclass
class Instruction:
    function: str
    runs: float = 0
    """For each job, as are the misses."""
    data_misses: float = 0


Profile = dict[tuple[str, int], Instruction]
"""By the name of the file and the address in it."""


def _roles(client: int) -> dict[str, list[int]]:
    """The fork server and any debug worker count as workers."""
    [node] = psutil.Process(client).children()
    workers = sorted(each.pid for each in node.children(recursive=True))
    return {"client": [client], "node": [node.pid], "workers": workers}


def _tell(processes: dict[str, list[int]], command: str) -> None:
    for pids in processes.values():
        for pid in pids:
            words = ["vgdb", f"--pid={pid}", *command.split()]
            told = subprocess.run(words, check=False, capture_output=True, timeout=60)
            # A worker may just have left, and then the count is taken again.
            if psutil.pid_exists(pid):
                told.check_returncode()


def _add(dump: str, jobs: int, profile: Profile) -> None:
    is_call, file, function = False, "", ""
    for line in dump.splitlines():
        if line.startswith("0x") and not is_call:
            # After the address: runs, reads, writes, and the misses of each. Zeros at the end go.
            address, runs, _, _, _, reads, writes, *_ = line.split() + ["0"] * 5
            row = profile.setdefault((file, int(address, 16)), Instruction(function))
            row.runs += int(runs) / jobs
            row.data_misses += (int(reads) + int(writes)) / jobs
        elif line.startswith("ob="):
            file = line.rpartition("/")[2]
        elif line.startswith("fn="):
            function = re.sub(r"'\d+$", "", line[3:])
        is_call = line.startswith("calls=")


def record(folder: Path, build: str, options: list[str], jobs: int) -> dict[str, Profile]:
    """Each role's code that runs at least once in two jobs. The dumps stay in `folder`."""
    folder.mkdir(parents=True)
    command = VALGRIND.split()
    command += [f"--callgrind-out-file={folder}/%p", f"--log-file={folder}/%p.log"]
    command += [str(builds.program(build, "python")), str(CLIENT), *options]
    env = os.environ | {"PYTHONHASHSEED": "0"}
    env.pop("HOPSTEP_CLUSTER", None)
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, env=env) as client:

        def run(jobs: int) -> None:
            assert client.stdin and client.stdout
            print(jobs, file=client.stdin, flush=True)
            if not client.stdout.readline():
                raise SystemExit(f"The client has failed. Valgrind's logs are in {folder}.")

        run(WARM_UP_JOBS)
        # A debug worker leaves some time after its session.
        for _ in range(4):
            processes = _roles(client.pid)
            _tell(processes, "instrumentation on")
            run(WARM_UP_JOBS)
            _tell(processes, "zero")
            run(jobs)
            if _roles(client.pid) == processes:
                break
        else:
            raise SystemExit("Processes kept starting or ending during the count.")
        _tell(processes, "dump")
    profiles = {}
    for role, pids in processes.items():
        profile = Profile()
        for path in (path for pid in pids for path in folder.glob(f"{pid}.1-*")):
            if ON_A_TASKS_PATH.search(dump := path.read_text(errors="replace")):
                _add(dump, jobs, profile)
        profiles[role] = {place: it for place, it in profile.items() if it.runs >= 0.5}
    return profiles
