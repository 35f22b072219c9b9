"""`retry --code` saves an answer from the old contents of a rate file that an import reads, after the file was corrected in place.

The fix is to the code and to the file. The client set nothing. --control has the file right from the start.
"""
from _kit import *

RATES = '''
import json
with open(%r) as file:
    RATES = json.load(file)

def price(cents):
    return cents * RATES["ferry"] + 99
'''


def main():
    with cluster() as work:
        table = write(work / "rates.json", '{"ferry": %d}' % (2 if CONTROL else 15))
        got, right = retry_with_fix(work, {"rates.py": RATES % str(table)}, ("rates.py", "+ 99", "+ 1"), "import rates", "rates.price(cents)",
                                    lambda: write(table, '{"ferry": 2}'))
    return got == right or got.startswith("refused"), f"the fixed program gives {right}; retry --code: {got}"


run(main)
