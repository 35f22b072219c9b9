"""The `hopstep` command."""

import signal
import sys

from hopstep import _core


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_core.main(sys.argv[1:], sys.executable))


if __name__ == "__main__":
    main()
