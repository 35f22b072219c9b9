"""On a node that is not root, a task's read-only folder in working_dir makes the node's copy half removed, and later tasks silently miss files.

A saved job unpacks an archive that has a read-only folder, and adds up 40 shipped files. Its node is killed and started
again meanwhile. --control has a writable folder.
Run as root, it starts the node as another user, and so needs a Python that others may run.
"""
from _kit import *

APP = f"""
    import glob, hopstep, json, os, sys, tarfile, time
    hopstep.init(runtime_env={{"working_dir": os.path.dirname(__file__)}})

    def total(top):
        if not os.path.exists("zones"):
            tarfile.open("zones.tar").extractall()
        open(f"{{top}}/began", "w").close()
        while not os.path.exists(f"{{top}}/go"):
            time.sleep(0.1)
        return sum(int(open(it).read()) for it in glob.glob("rate-*.txt"))

    print(json.dumps(hopstep.submit(total, sys.argv[1]).id))
"""


def main():
    with scratch() as top, Machines(top, 1) as machines:
        marks = top / "marks"
        write(top / "zones/north.txt", "1").parent.chmod(0o755 if CONTROL else 0o555)
        script = write(top / "app/main.py", APP)
        subprocess.run(["tar", "cf", "app/zones.tar", "zones"], cwd=top, check=True)
        for number in range(40):
            write(top / f"app/rate-{number}.txt", "10")
        marks.mkdir()
        if os.geteuid() == 0:
            subprocess.run(["chown", "-R", "54321", top], check=True)
            machines.command = write(top / "as-node", f'#!/bin/sh\nexec {" ".join(as_user(top, 54321))} "{HOPSTEP}" "$@"\n')
            machines.command.chmod(0o755)
        machines.found()
        job = answer(script, marks, cluster=machines.file)
        assert until((marks / "began").exists)
        machines.kill("n0")
        (marks / "go").touch()
        machines.start("n0")
        assert machines.serving()
        got = results(top, machines.file, {"job": job})["job"]
        return got == 400, f"the job saved {got}, and its files add up to 400"


run(main)
