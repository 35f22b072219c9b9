"""Times every feature, small and large, and checks every answer.

Each case that wide_cases.py lists runs as a fresh client of one local cluster. Only the public
API is used, so `--python` can name an older build, and several builds are then run in turn.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

CASES = Path(__file__).with_name("wide_cases.py")

# For each measure, for each build, the figure of each run.
Results = dict[str, dict[str, list[float]]]


@contextlib.contextmanager
def cluster(python: str, nodes: int) -> Iterator[Path]:
    workers = max(1, len(os.sched_getaffinity(0)) // nodes)
    with tempfile.TemporaryDirectory(prefix="hopstep-wide-") as folder:

        def hopstep(*words: str) -> None:
            command = [python, "-m", "hopstep", *words, "--dir", folder]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        try:
            hopstep("up", "--nodes", str(nodes), "--workers", str(workers))
            yield Path(folder, "cluster.json")
        finally:
            hopstep("down")


def run_case(python: str, case: str, file: Path, args: argparse.Namespace) -> dict[str, float]:
    """The case's figures. One that fails gives none, as its last may be of a wrong answer."""
    command = [python, str(CASES), case, "--seed", str(args.seed), "--scale", str(args.scale)]
    environment = os.environ | {"HOPSTEP_CLUSTER": str(file)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as client:
        try:
            output, _ = client.communicate(timeout=args.timeout)
        except subprocess.TimeoutExpired:
            client.kill()
            output, _ = client.communicate()
    figures = dict(json.loads(line) for line in output.splitlines())
    return figures if client.returncode == 0 else {f"{case}: FAILED": 1}


def show(results: Results, builds: list[str]) -> None:
    def cell(runs: list[float]) -> str:
        if len(runs) < 2:
            return f"{runs[0]:.4g}" if runs else "-"
        return f"{statistics.median(runs):.4g} ({min(runs):.4g} to {max(runs):.4g})"

    width = max(map(len, results))
    for measure, by_build in results.items():
        cells = (f"{cell(by_build.get(build, [])):<30}" for build in builds)
        print(f"{measure:<{width}}  {''.join(cells)}".rstrip())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="default: all")
    parser.add_argument("--python", action="append", help="a build's interpreter; repeat it")
    parser.add_argument("--nodes", type=int, default=4, help="they share this process's cores")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies every count and size")
    parser.add_argument("--timeout", type=float, default=120, help="seconds for one case")
    parser.add_argument("--json", type=Path, help="write every run's figures here")
    args = parser.parse_args()
    # So that the cluster is stopped then too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    builds = args.python or [sys.executable]
    cases = args.cases or subprocess.check_output([builds[0], CASES], text=True).split()

    results: Results = {}
    for python in builds * args.runs:
        with cluster(python, args.nodes) as file:
            for case in cases:
                for measure, figure in run_case(python, case, file, args).items():
                    print(f"{python}: {measure}: {figure:.4g}", file=sys.stderr)
                    results.setdefault(measure, {}).setdefault(python, []).append(figure)
    if args.scale != 1:
        print(f"Every count and size is {args.scale:g} times what its label says.")
    show(results, builds)
    if args.json:
        args.json.write_text(json.dumps(results, indent=1))
    return any(measure.endswith("FAILED") for measure in results)


if __name__ == "__main__":
    sys.exit(main())
