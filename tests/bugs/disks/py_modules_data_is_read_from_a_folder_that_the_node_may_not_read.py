"""A node of another user on the client's machine reads py_modules' data from the client's folder though it may not, and a task silently finds none.

The package can be read by all, and its data folder only by its owner, as after `tempfile.mkdtemp`. The client has shipped
that data, but the worker does not use the copy. It needs root, and a Python that other users may run.
"""
from _kit import *

NODE, CLIENT = 54321, 54322
RATES = """
    import glob, os

    def price(net):
        surcharges = glob.glob(os.path.join(os.path.dirname(__file__), "surcharges", "*.txt"))
        return net + sum(int(open(it).read()) for it in surcharges)
"""
APP = """
    import hopstep, json, rates
    hopstep.init(runtime_env={"py_modules": [rates]})
    print(json.dumps([rates.price(100), hopstep.submit(rates.price, 100).result(20)]))
"""


def main():
    with scratch() as top, Machines(top, 1) as machines:
        credential = machines.issue("ada")
        script = write(top / "app/main.py", APP)
        write(top / "app/rates/__init__.py", RATES)
        write(top / "app/rates/surcharges/fuel.txt", "20").parent.chmod(0o755 if CONTROL else 0o700)
        (top / "n0").mkdir()
        for uid, folders in (NODE, ["n0", "etc"]), (CLIENT, ["app", "ada"]):
            subprocess.run(["chown", "-R", str(uid), *folders], cwd=top, check=True)
        machines.command = write(top / "as-node", f'#!/bin/sh\nexec {" ".join(as_user(top, NODE))} "{HOPSTEP}" "$@"\n')
        machines.command.chmod(0o755)
        assert subprocess.run([*as_user(top, NODE), sys.executable, "-c", "import hopstep"]).returncode == 0, "others cannot run this Python"
        machines.found()
        done = subprocess.run([*as_user(top, CLIENT), sys.executable, script], capture_output=True, text=True, timeout=40,
                              env=dict(os.environ, HOPSTEP_CLUSTER=str(credential)))
        assert done.returncode == 0, done.stderr
        plain, saved = json.loads(done.stdout)
        return plain == saved, f"the plain call gives {plain}, and the job saved {saved}"


run(main)
