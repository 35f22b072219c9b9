"""`hopstep demo` and `hopstep bench`."""

import argparse
import signal
import sys

from . import demo
from .bench import command as bench
from .errors import RunError, UsageError

COMMANDS = {
    "demo": (demo, "Play the Kestrel Freight story: step across machines, and mend a wrong price."),
    "bench": (bench, "Run Kestrel Freight's day as a benchmark, checking every answer and step."),
}


def main() -> int:
    parser = argparse.ArgumentParser(prog="hopstep")
    commands = parser.add_subparsers(dest="command", required=True)
    for name, (module, about) in COMMANDS.items():
        module.add_options(commands.add_parser(name, help=about, description=about))
    args = parser.parse_args()
    # All three unwind like Ctrl-C, which stops a local cluster on the way out.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        return int(COMMANDS[args.command][0].main(args))
    except (UsageError, RunError) as error:
        print(f"hopstep {args.command}: {error}", file=sys.stderr)
        return 2 if isinstance(error, UsageError) else 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


if __name__ == "__main__":
    sys.exit(main())
