"""A node is past half of its memory, so new values go to its disk. An actor has fetched the call
`save("alice", ref)`, which waits behind a slow one. The call is cancelled and the ref dropped. It "may still run", and
does, but with the value that ANOTHER CLIENT has put on the node since: same descriptor, same inode number, same size.
It needs a filesystem that reuses inode numbers, as ext4 with a journal does. If the temporary folder's does not, the
script mounts a small ext4 in a mount namespace of its own, which takes root.
--control: the other client's value is stored before the cancel."""
import os, subprocess, sys, tempfile, time
import hopstep
from _kit import CONTROL, MIB, cluster, need, outcome, run

SIZE = 300_000
OTHER = """
    import os, sys, hopstep

    @hopstep.remote
    class Holder:
        kept = []

        def keep(self, text, count, size):
            self.kept += [hopstep.put((text * size)[:size]) for _ in range(count)]

    holder = Holder.remote()
    hopstep.get([holder.keep.remote(b"-", 32, 10 << 20), holder.keep.remote(b"-", 40, 300_000)])
    print(flush=True)
    for _ in sys.stdin:
        hopstep.get(holder.keep.remote(b"bob's secret ", 1, 300_000))
        print(flush=True)
"""


@hopstep.remote
class Store:
    rows = {}

    def work(self, seconds):
        time.sleep(seconds)

    def save(self, key, value):
        self.rows[key] = value[:12]

    def read(self):
        return self.rows


def reuses_inodes():
    def number():
        with tempfile.TemporaryFile() as file:
            file.write(b"x"), file.flush()
            return os.fstat(file.fileno()).st_ino
    first = number()
    time.sleep(1.2)
    return number() == first


def main():
    with cluster(1, "--memory", "600MiB") as nodes:
        other, store = nodes.client(OTHER), Store.remote()
        need(other.stdout.readline() == "\n", "the other client failed")

        def let_other_store():
            print(file=other.stdin, flush=True)
            need(other.stdout.readline() == "\n", "the other client failed")

        for turn in range(3):
            mine = hopstep.put((b"alice's data " * SIZE)[:SIZE])
            hopstep.get(store.read.remote())
            store.work.remote(1)
            time.sleep(0.2)
            store.work.remote(3)
            call = store.save.remote(f"alice-{turn}", mine)
            time.sleep(1.3)
            if CONTROL:
                let_other_store()
            hopstep.cancel(call)
            outcome(lambda: hopstep.get(call))
            del mine
            hopstep.nodes()
            time.sleep(1.2)
            if not CONTROL:
                let_other_store()
        rows = hopstep.get(store.read.remote())
        return set(rows.values()) <= {b"alice's data"}, f"the actor has saved {rows}"


if "--mounted" in sys.argv or reuses_inodes():
    run(main)
with tempfile.TemporaryDirectory() as top:
    mount = ('truncate -s 3G "$0/disk" && mkfs.ext4 -q "$0/disk" && mkdir "$0/m" && mount -o loop "$0/disk" "$0/m" '
             '|| { echo "ERROR no filesystem here reuses inode numbers"; exit 2; }; TMPDIR="$0/m" exec "$@"')
    done = subprocess.run(["unshare", "--mount", "sh", "-c", mount, top, sys.executable, *sys.argv, "--mounted"])
sys.exit(done.returncode)
