"""A node's data folder is on a disk of
400 MiB. An actor keeps 10 MiB values, which go there once the node is past half its memory, until the disk is full to
the last block. Saved jobs, whose store shares the disk, then suffer. A client does the same to its temporary folder.
The disk is a tmpfs in a mount namespace of the script's own. --control: fewer values, which fit in three quarters."""
import os, shutil, subprocess, sys, tempfile, threading
import hopstep
from _kit import CONTROL, MIB, cluster, need, outcome, run

if "--mounted" not in sys.argv:
    with tempfile.TemporaryDirectory() as top:
        mount = 'mount -t tmpfs -o size=400m tmpfs "$0" || { echo "ERROR no mount"; exit 2; }; TMPDIR="$0" exec "$@"'
        own = ["unshare", "--mount", *["--map-root-user"] * (os.getuid() != 0), "sh", "-c", mount, top]
        done = subprocess.run([*own, sys.executable, *sys.argv, "--mounted"])
    sys.exit(done.returncode)


@hopstep.remote
class Cache:
    kept = []

    def keep(self, count, size):
        self.kept += [hopstep.put(bytes(size)) for _ in range(count)]


@hopstep.remote
def echo(value):
    return len(value)


def free():
    return shutil.disk_usage(tempfile.gettempdir()).free / MIB


def main():
    with cluster(1, "--memory", "1GiB"):
        kept = [hopstep.put(bytes(10 * MIB)) for _ in range(115 if CONTROL else 150)]
        hopstep.nodes()
        by_client = free()
        del kept
        cache = Cache.remote()
        need(hopstep.submit(echo, bytes(2 * MIB)).result(timeout=20) == 2 * MIB, "no job could be saved")
        hopstep.get([cache.keep.remote(65 if CONTROL else 92, 10 * MIB), cache.keep.remote(40, 300_000)])
        by_node, saved = free(), ["no answer in 20 s"]

        def save():
            saved[0] = outcome(lambda: hopstep.submit(echo, bytes(8 * MIB)).result(timeout=15))

        saver = threading.Thread(target=save, daemon=True)
        saver.start()
        saver.join(20)
        return min(by_client, by_node) >= 85, (f"of 400 MiB the client left {by_client:.1f} free, and the node "
                                               f"{by_node:.1f}; a saved job then gave {saved[0]!r}")


run(main)
