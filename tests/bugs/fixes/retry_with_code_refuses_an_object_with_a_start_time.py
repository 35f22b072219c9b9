"""`retry --code` refuses a fix to a module's object that notes the time or an id as it is made, and says falsely that the client set that.

--control notes no time.
"""
from _kit import *

RATES = '''
import time

class Tariff:
    def __init__(self, rate):
        self.rate, self.loaded = rate, %s

tariff = Tariff(15)
''' % ("0" if CONTROL else "time.time()")


def main():
    with cluster() as work:
        got, right = retry_with_fix(work, {"rates.py": RATES}, ("rates.py", "15", "2"), "import rates", "cents * rates.tariff.rate")
    return got == right, f"the fixed program gives {right}; retry --code: {got}"


run(main)
