"""`retry --code` repeats the outside effects of a module that only the client uses, if its `__main__` block calls the fixed function.

That block never runs in an import. Here the module sends a greeting as it is imported. --control has no such block.
"""
from _kit import *

FRONT = '''
import os, rates
os.system("echo hello >> %s")
'''
BLOCK = '''
if __name__ == "__main__":
    print(rates.price(1))
'''


def main():
    with cluster() as work:
        files = {"rates.py": "def price(cents):\n    return cents * 15\n", "front.py": FRONT % (work / "sent") + ("" if CONTROL else BLOCK)}
        got, right = retry_with_fix(work, files, ("rates.py", "15", "2"), "import rates, front", "rates.price(cents)")
        sent = len((work / "sent").read_text().split())
    return (got, sent) == (right, 2), f"two clients sent {sent} greetings; the fixed program gives {right}; retry --code: {got}"


run(main)
