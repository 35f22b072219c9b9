"""What docs/deploying.md gives, as far as plain processes can run it."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import textwrap

import pytest

import hopstep
from support import (
    PATIENCE,
    ROOT,
    environment,
    eventually,
    examples,
    run_hopstep,
    signal_machine,
)

MANIFEST = (ROOT / "deploy/kubernetes.yaml").read_text()
SPOT_MANIFEST = (ROOT / "deploy/kubernetes-spot.yaml").read_text()
SPOT = "hopstep-spot-7d4b9c-x2k8p"
NAMES = [f"hopstep-{it}" for it in range(5)]
PATH = os.path.dirname(sys.executable) + os.pathsep + os.environ["PATH"]


class Pods:
    def __init__(self, folder, stack):
        self.dir, self.stack, self.running = folder, stack, {}
        self.addresses = {name: (self._reserve(), self._reserve()) for name in NAMES}
        listed = [f"--node={name}={it[0]}" for name, it in self.addresses.items()]
        self.addresses[SPOT] = self._reserve(), self._reserve()
        mount = re.search(r"name: witness, mountPath: (\S+)", MANIFEST)[1]
        assert f"--witness {mount} " in (ROOT / "docs/deploying.md").read_text()
        listed.append(f"--witness={folder}/share")
        run_hopstep("credentials", "create", "--dir", folder / "kestrel", *listed)
        # Only the pods mount it.
        (folder / "share").mkdir()
        (folder / "secret").mkdir()
        for file in re.findall(r"--from-file (\S+)", (ROOT / "docs/deploying.md").read_text()):
            os.chmod(shutil.copy(folder / file, folder / "secret"), 0o440)

    def _reserve(self):
        port = self.stack.enter_context(socket.socket())
        port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{port.getsockname()[1]}"

    def start(self, *names):
        for name in names:
            manifest = SPOT_MANIFEST if name == SPOT else MANIFEST
            host = "$POD_IP" if name == SPOT else "$POD.hopstep.$NAMESPACE.svc"
            script = textwrap.dedent(re.search(r"- \|\n(.*?)\n +env:", manifest, re.DOTALL)[1])
            (self.dir / name).mkdir(exist_ok=True)
            for theirs, ours in {
                "/etc/hopstep": self.dir / "secret",
                "/run/hopstep": self.dir / name,
                "/var/lib/hopstep": self.dir / name,
                "0.0.0.0:7411": self.addresses[name][0],
                f"{host}:7411": self.addresses[name][0],
                "0.0.0.0:9411": self.addresses[name][1],
            }.items():
                assert theirs in script
                script = script.replace(theirs, str(ours))
            env = environment(PATH=PATH, POD=name, CORES="1")
            pod = subprocess.Popen(["sh", "-ec", script], env=env, start_new_session=True)
            self.running[name] = pod

    def kill(self):
        for pod in self.running.values():
            signal_machine(pod.pid, signal.SIGKILL)
        while self.running:
            self.running.popitem()[1].wait()

    def passes(self, name, probe):
        path = re.search(rf"{probe}Probe:\s+httpGet: {{ path: (\S+),", MANIFEST)[1]
        connection = http.client.HTTPConnection(self.addresses[name][1], timeout=PATIENCE)
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("GET", path)
            return connection.getresponse().status == 200


def test_the_stateful_set_founds_its_cluster_once(tmp_path):
    with contextlib.ExitStack() as stack:
        pods, file = Pods(tmp_path, stack), tmp_path / "kestrel/cluster.json"
        stack.callback(pods.kill)
        stack.callback(hopstep.shutdown)

        def status():
            return json.loads(run_hopstep("status", "--json", cluster=file).stdout)

        def voters():
            return sum(it["voter"] for it in status()["nodes"])

        pods.start(*NAMES)
        eventually(lambda: all(pods.passes(it, "readiness") for it in NAMES), timeout=60)
        eventually(lambda: voters() == 5, timeout=60)
        waits = eventually(lambda: status()["saving_waits"], timeout=60)
        run_hopstep(*waits["command"].split()[1:], cluster=file)
        hopstep.init(file)
        job = hopstep.submit(hopstep.remote(lambda: os.urandom(8)))
        result = job.result(PATIENCE)
        hopstep.shutdown()
        assert status()["witness"]
        pods.start(SPOT)
        eventually(lambda: pods.passes(SPOT, "readiness"), timeout=60)
        eventually(lambda: [it["name"] for it in status()["nodes"] if not it["may_vote"]] == [SPOT])

        pods.kill()
        shutil.rmtree(tmp_path / "hopstep-0")
        pods.start("hopstep-0")
        log = tmp_path / "hopstep-0/node/node.log"
        eventually(lambda: log.exists() and "before founding" in log.read_text(), timeout=60)
        eventually(lambda: pods.passes("hopstep-0", "liveness"))
        assert not pods.passes("hopstep-0", "readiness")
        pods.start(*NAMES[1:])
        eventually(lambda: all(pods.passes(it, "readiness") for it in NAMES), timeout=60)
        # Every voter had stopped, and one has lost its store.
        eventually(lambda: (status()["saving_waits"] or {}).get("missing") == ["hopstep-0"], 60)
        eventually(lambda: "without its store" in status()["saving_waits"]["notice"], 60)
        run_hopstep(*status()["saving_waits"]["command"].split()[1:], cluster=file)
        hopstep.init(file)
        assert hopstep.job(job.id).result(60) == result


# Forwards connections from its first argument to its second, while it runs the rest.
FORWARD = """
import contextlib, socket, subprocess, sys, threading

def end(place):
    host, _, port = place.partition(":")
    return (socket.socket(), (host, int(port))) if port else (socket.socket(socket.AF_UNIX), host)

def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)

def accept():
    while near := listener.accept()[0]:
        far, address = end(sys.argv[2])
        far.connect(address)
        for way in (near, far), (far, near):
            threading.Thread(target=pump, args=way, daemon=True).start()

listener, address = end(sys.argv[1])
listener.bind(address)
listener.listen()
threading.Thread(target=accept, daemon=True).start()
sys.exit(subprocess.call(sys.argv[3:]))
"""
LAPTOP = """
import hopstep
from hopstep.debug import Session

@hopstep.remote(node="n2")
def child():
    print("on", hopstep.current().node)
    return bytes(5 << 20)

@hopstep.remote(node="n1")
def parent():
    return hopstep.get(child.remote())

with Session() as session:
    session.break_at("parent")
    with session.marking():
        ref = parent.remote()
    assert session.wait(30).into(timeout=30).node == "n2"
assert len(hopstep.get(ref)) == 5 << 20
open("job", "w").write(hopstep.job(ref).id)
"""


@pytest.mark.debugger
def test_a_laptop_needs_only_one_forwarded_port(shared_cluster, tmp_path, write_script):
    apart = ["unshare", "-rn", "sh", "-ec", 'ip link set lo up; exec "$@"', "sh"]
    if not shutil.which("unshare") or subprocess.call([*apart, "true"]):
        pytest.skip("this machine allows no network namespace, or lacks `ip`")
    [listed] = examples("docs/deploying.md", "json")
    file = write_script(listed.replace("hopstep-0", "n0"), "cluster.json")
    shutil.copy(shared_cluster.dir / "operator.pem", tmp_path)
    forward = [sys.executable, write_script(FORWARD, "forward.py")]
    work = f"{sys.executable} {write_script(LAPTOP)}; hopstep logs $(cat job); hopstep status"
    outside = [*forward, "port", shared_cluster.status()["n0"].address]
    command = [*outside, *apart, *forward, "127.0.0.1:7411", "port", "sh", "-ec", work]
    env = environment(file, PATH=PATH)
    output = subprocess.check_output(command, cwd=tmp_path, env=env, text=True, timeout=100)
    assert output.count("on n2\n") == 2 and output.count(" up ") == 4
