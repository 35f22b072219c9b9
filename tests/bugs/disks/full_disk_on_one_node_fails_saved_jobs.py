"""One node's full disk fails saved jobs for good with OSError, though they write nothing and the other nodes have room.

The nodes lack the client's folder, as real machines do, so importing its package writes the node's copy of the code.
With --subprocess the nodes have that folder, and the task only runs `true`. The full node has no vote. It needs root.
"""
from _kit import *

own_mounts()
SUBPROCESS = "--subprocess" in sys.argv
APP = """
    import collections, json, hopstep, freight.rates

    def read(job):
        try:
            return str(job.result(30))
        except Exception as error:
            return str(error).strip().splitlines()[-1]

    jobs = [hopstep.submit(freight.rates.price, 100, key=f"order-{order}") for order in range(40)]
    print(json.dumps(collections.Counter(map(read, jobs))))
"""
RATES = f"""
    import subprocess, time

    def price(net):
        time.sleep(0.2)
        if {SUBPROCESS}:
            subprocess.run(["true"], check=True)
        return net + 20
"""


def main():
    with scratch() as top, small_disk(top / "n3"), Machines(top, 4, listed=3) as machines:
        script = write(top / "app/main.py", APP)
        write(top / "app/freight/__init__.py", "")
        write(top / "app/freight/rates.py", RATES)
        if not SUBPROCESS:
            machines.command = write(top / "elsewhere", f"""
                #!/bin/sh
                exec unshare --mount sh -c 'mount -t tmpfs none {top}/app && exec "{HOPSTEP}" "$@"' sh "$@"
            """)
            machines.command.chmod(0o700)
        for name in machines.names:
            machines.start(name, *{"n0": ["--found"], "n3": ["--no-vote"]}.get(name, []))
        assert machines.serving()
        if not CONTROL:
            fill(top / "n3")
        got = answer(script, cluster=machines.file)
        return got == {"120": 40}, f"the results of 40 saved jobs: {got}"


run(main)
