"""A method calls `get` on a value that fits neither its node's
memory nor its disk. The node ends the actor, with all its state, and not just that call. The disk is a tmpfs of 200 MiB
in a mount namespace of the script's own. --control: the ref is a top-level argument, which fails only its call."""
import os, subprocess, sys, tempfile
import hopstep
from _kit import CONTROL, MIB, cluster, need, outcome, run

if "--mounted" not in sys.argv:
    with tempfile.TemporaryDirectory() as top:
        mount = 'mount -t tmpfs -o size=200m tmpfs "$0" || { echo "ERROR no mount"; exit 2; }; TMPDIR="$0" exec "$@"'
        own = ["unshare", "--mount", *["--map-root-user"] * (os.getuid() != 0), "sh", "-c", mount, top]
        done = subprocess.run([*own, sys.executable, *sys.argv, "--mounted"])
    sys.exit(done.returncode)


@hopstep.remote
class Ledger:
    total = 0

    def add(self, amount):
        self.total += amount
        return self.total

    def measure(self, given):
        return len(hopstep.get(given[0]) if type(given) is list else given)


def main():
    with cluster(1, "--memory", "800MiB"):
        ledger, large = Ledger.remote(), hopstep.put(bytes(700 * MIB))
        need(hopstep.get(ledger.add.remote(7)) == 7, "the actor did not start")
        failed = outcome(lambda: hopstep.get(ledger.measure.remote(large if CONTROL else [large]), timeout=40))
        need("no room" in str(failed), f"the value had room: {failed}")
        then = outcome(lambda: hopstep.get(ledger.add.remote(0), timeout=20))
        return then == 7, f"the call failed as it should, and the next gave {then!r}"


run(main)
