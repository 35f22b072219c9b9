"""An open bug in which a firewall makes a live node look dead."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from open_bugs import expect, known

import support

PROGRAM = """
import pathlib, subprocess, sys, time, hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import Machines, connected
from support.processes import is_running
from traces import lines

top = pathlib.Path(sys.argv[1])
holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; read _"], stdin=-1, stdout=-1)
holder.stdout.readline()
inside = ("nsenter", "-n", "-t", str(holder.pid))

def shell(line, under=()):
    subprocess.run([*under, "sh", "-ec", line], check=True)

@hopstep.remote(node="n3")
def work(path):
    import os
    with open(path, "a") as file:
        print(os.getpid(), file=file)
    time.sleep(600)

shell(f"ip link add v1 type veth peer name v2 netns {holder.pid}")
for end, under in (1, ()), (2, inside):
    shell(f"ip addr add 10.9.0.{end}/24 dev v{end}; ip link set v{end} up", under)
    shell("ip link set lo up", under)

class TwoHosts(Machines):
    def move(self, *names):
        for index, name in enumerate(names):
            self.addresses[name] = f"10.9.0.{1 + (name == 'n3')}:{7411 + index}"

machines = TwoHosts(top, 4, listed=3)
try:
    machines.found(3)
    machines.start("n3", before=inside)
    machines.settle()
    with connected(machines.file):
        job = hopstep.submit(work, top / "pids").id
    first = int(eventually(lambda: lines(top / "pids"), PATIENCE)[0])
    chain = "add table inet t; add chain inet t c { type filter hook input priority 0; }"
    rule = "add rule inet t c iifname v2 meta l4proto tcp reject with tcp reset"
    shell(f"nft '{chain}; {rule}'", inside)
    eventually(lambda: len(lines(top / "pids")) > 1, PATIENCE, "the retry")
    code = run_hopstep("cancel", job, cluster=machines.file, check=False).returncode
    print("in doubt" if code else "runs on" if is_running(first) else "ended")
finally:
    machines.close()
"""


@known("a node whose firewall resets connections is taken for dead")
def test_a_cancel_names_a_node_behind_a_firewall(tmp_path):
    if not shutil.which("nft") or subprocess.call(["unshare", "-rn", "nft", "add table inet t"]):
        pytest.skip("needs nft in a user namespace")
    script = tmp_path / "program.py"
    script.write_text(PROGRAM)
    env = support.environment(PYTHONPATH=str(Path(support.__file__).parent.parent))
    words = ["unshare", "-rn", sys.executable, script, tmp_path]
    expect(subprocess.check_output(words, env=env, text=True).strip(), "in doubt", "ended")
