"""The lines of the pricing tasks on which engineers stop and land."""

from pathlib import Path

FILE = Path(__file__).with_name("pricing.py")
SOURCE = FILE.read_text(encoding="utf-8").splitlines()


def _line(start: str) -> int:
    (number,) = (n for n, text in enumerate(SOURCE, 1) if text.lstrip().startswith(start))
    return number


LAUNCH_TOLLS = _line("pending_tolls = ")
IN_TOLLS = _line("cents = tariffs.toll_cents")
READ_TOLLS = _line("tolls = ")
LAUNCH_QUOTES = _line("quotes = ")
IN_QUOTE = _line("cents = tariffs.freight_cents")
READ_QUOTES = _line("cheapest = ")
