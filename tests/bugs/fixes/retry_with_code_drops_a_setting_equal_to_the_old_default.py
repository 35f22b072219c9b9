"""`retry --code` books for real although the script asked for a dry run, if the fix changes that setting's default.

--control assigns the attribute directly, which is refused.
"""
from _kit import *


def main():
    files = {"rates.py": "SETTINGS = {'dry_run': True}\nDRY_RUN = True\n"}
    place = "rates.DRY_RUN" if CONTROL else "rates.SETTINGS['dry_run']"
    with cluster() as work:
        got, right = retry_with_fix(work, files, ("rates.py", "True", "False"), f"import rates\n{place} = True", f"'dry' if {place} else 'booked'")
    return got == right or got.startswith("refused"), f"the fixed program gives {right}; retry --code: {got}"


run(main)
