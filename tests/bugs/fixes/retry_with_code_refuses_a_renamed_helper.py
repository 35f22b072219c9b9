"""`retry --code` refuses any fix that renames or removes a function or method of a module, though the job holds none by value.

--control keeps the helper's name.
"""
from _kit import *

RATES = '''
def rate():
    return 15

def price(cents):
    return cents * rate()
'''


def main():
    fixed = RATES.replace("15", "2").replace("rate", "rate" if CONTROL else "ferry_rate")
    with cluster() as work:
        got, right = retry_with_fix(work, {"rates.py": RATES}, ("rates.py", RATES, fixed), "import rates", "rates.price(cents)")
    return got == right, f"the fixed program gives {right}; retry --code: {got}"


run(main)
