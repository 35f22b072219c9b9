"""`retry --code` refuses a fix that mends an import, because the old code can no longer be imported in a worker.

The import reads a file that is no longer there, and the fix has a default instead. --control leaves the file in place.
"""
from _kit import *

RATES = '''
RATE = int(open(%r).read())

def price(cents):
    return cents * RATE
'''


def main():
    with cluster() as work:
        table = write(work / "rate.txt", "15")
        old = "int(open(%r).read())" % str(table)
        got, right = retry_with_fix(work, {"rates.py": RATES % str(table)}, ("rates.py", old, "2"), "import rates", "rates.price(cents)",
                                    int if CONTROL else table.unlink)
    return got == right, f"the fixed program gives {right}; retry --code: {got}"


run(main)
