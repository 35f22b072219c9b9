"""`retry --code` saves the unfixed answer when the fix is to a default or a constructor of an object that the script has made.

By default it is a dataclass's field. `--argument` has a set-up function's default, `--base` a base class's `__init__`,
and `--attribute` a module's constant that a class of the script has copied. A refusal would be right too.
--control has the module make the object.
"""
from _kit import *

TARIFF = "import dataclasses\n@dataclasses.dataclass\nclass Tariff:\n    rate: int = 15\n"
CASES = {
    "--control": (TARIFF + "tariff = Tariff()\n", "", "rates.tariff.rate"),
    "--argument": ("RATE = None\ndef set_up(rate=15):\n    global RATE\n    RATE = rate\n", "rates.set_up()", "rates.RATE"),
    "--base": ("class Base:\n    def __init__(self): self.rate = 15\nclass Tariff(Base): pass\n", "tariff = rates.Tariff()", "tariff.rate"),
    "--attribute": ("RATE = 15\n", "class Desk:\n    rate = rates.RATE", "Desk.rate"),
    sys.argv[0]: (TARIFF, "tariff = rates.Tariff()", "tariff.rate"),
}


def main():
    rates, head, rate = next(case for option, case in CASES.items() if option in sys.argv)
    with cluster() as work:
        got, right = retry_with_fix(work, {"rates.py": rates}, ("rates.py", "15", "2"), f"import rates\n{head}", f"cents * {rate}")
    return got == right or got.startswith("refused"), f"the fixed program gives {right}; retry --code: {got}"


run(main)
