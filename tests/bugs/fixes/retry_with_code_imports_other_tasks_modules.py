"""`retry --code` imports, with their outside effects, the modules of other tasks that the job's client had launched before.

The job never uses the module, and the fix cannot affect it. --control has the client launch nothing before.
"""
from _kit import *

MAIL = '''
import os, hopstep
os.system("echo hello >> %s")

@hopstep.remote
def send():
    pass
'''


def main():
    with cluster() as work:
        files = {"rates.py": "def price(cents):\n    return cents * 15\n", "mail.py": MAIL % (work / "sent")}
        head = "import rates\nif sys.argv[2] == 'O-1':\n    import mail\n    " + ("" if CONTROL else "hopstep.get(mail.send.remote())")
        got, right = retry_with_fix(work, files, ("rates.py", "15", "2"), head, "rates.price(cents)", lambda: write(work / "sent", ""))
        sent = len((work / "sent").read_text().split())
    return (got, sent) == (right, 0), f"the retry sent {sent} greetings; the fixed program gives {right}; retry --code: {got}"


run(main)
