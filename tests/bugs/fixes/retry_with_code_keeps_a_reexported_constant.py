"""`retry --code` saves the unfixed answer when the script imports a fixed constant through another module.

--control imports it from the module that defines it.
"""
from _kit import *


def main():
    files = {"rates.py": "RATE = 15\n", "shop.py": "from rates import RATE\n"}
    head = f"from {'rates' if CONTROL else 'shop'} import RATE"
    with cluster() as work:
        got, right = retry_with_fix(work, files, ("rates.py", "15", "2"), head, "cents * RATE")
    return got == right or got.startswith("refused"), f"the fixed program gives {right}; retry --code: {got}"


run(main)
