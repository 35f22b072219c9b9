"""Two unrelated clients with no file of their own (notebooks, or stdin) each have a global called `data`.

The second passes a function to the first's actor, and it reads the actor's. --control: another name. Model-made.
"""
import subprocess, sys
import _kit as k

FIRST = """
import hopstep
data = []
@hopstep.remote
class Service:
    def add(self, x): data.append(x)
    def run(self, f): return f()
hopstep.init(namespace="x")
hopstep.get(Service.options(name="s", lifetime="detached").remote().add.remote(70))
"""
SECOND = """
import hopstep
data = [1, 2, 3]
hopstep.init(namespace="x")
print(hopstep.get(hopstep.get_actor("s").run.remote(lambda: sum(data))))
"""


def main():
    with k.cluster(1, 2) as work:
        for text in FIRST, SECOND.replace("data", "rows" if k.CONTROL else "data"):
            got = subprocess.run([sys.executable, "-"], input=text, cwd=work, text=True, stdout=subprocess.PIPE,
                                 check=True, timeout=50).stdout.strip()
    return got == "6", f"the sum of [1, 2, 3] was {got}"


k.run(main)
