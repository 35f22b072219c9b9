"""`retry --code` refuses a fix to one field of a module's settings object if the script has set another field.

--control leaves the other field alone.
"""
from _kit import *

RATES = '''
from types import SimpleNamespace
settings = SimpleNamespace(rate=15, dry_run=False)
'''


def main():
    head = "import rates\n" + ("" if CONTROL else "rates.settings.dry_run = True")
    with cluster() as work:
        got, right = retry_with_fix(work, {"rates.py": RATES}, ("rates.py", "15", "2"), head,
                                    "cents * rates.settings.rate, rates.settings.dry_run")
    return got == right, f"the fixed program gives {right}; retry --code: {got}"


run(main)
