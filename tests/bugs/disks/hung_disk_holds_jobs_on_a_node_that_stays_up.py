"""A node whose data disk hangs stays up and takes tasks, which then hang for as long as the disk does, though they use no file.

A worker writes each module that is new to its node to the cache of bytecode, before it runs the task. fsfreeze stands in
for the hung volume, under one node of four that has no vote. --timeout gives the tasks timeout=2. It needs root and a loop device.
"""
from _kit import *

own_mounts()
APP = f"""
    import hopstep, json, rates, time
    price = hopstep.remote(rates.price).options(timeout={2 if "--timeout" in sys.argv else None})
    jobs, end = [hopstep.submit(price, order) for order in range(30)], time.monotonic() + 25

    def has_ended(job):
        try:
            return job.result(max(0.3, end - time.monotonic())) >= 20
        except hopstep.exceptions.GetTimeoutError:
            return False

    print(json.dumps([job.id for job in jobs if not has_ended(job)]))
"""


def main():
    with scratch() as top, Machines(top, 4, listed=3) as machines, ext4_disk(top / "n3", top / "n3.img"):
        for name in machines.names:
            machines.start(name, *{"n0": ["--found"], "n3": ["--no-vote"]}.get(name, []))
        assert machines.serving()
        write(top / "app/rates.py", "import time\ndef price(net):\n    time.sleep(0.2)\n    return net + 20\n")
        time.sleep(1)
        if not CONTROL:
            subprocess.run(["fsfreeze", "-f", top / "n3"], check=True)
        hung = answer(write(top / "app/main.py", APP), cluster=machines.file, timeout=50)
        print(machines.cli("status").stdout, machines.cli("top").stdout)
        return not hung, f"{len(hung)} of 30 jobs of 0.2 s had no result after 25 s"


run(main)
