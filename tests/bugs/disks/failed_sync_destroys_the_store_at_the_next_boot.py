"""After one failed sync a voter confirms results on top of pages that never reached its disk, and its next boot finds the store destroyed.

Three voters have ext4 volumes on one thinly provisioned pool, which is full for about a second. Saving goes on by itself.
All then stop cleanly and reboot, which is a new mount here. The file systems are sound. It needs root and loop devices.
--one has a single voter. --control never fills the pool. --reboot-at-once has the same fault, but the machines reboot
before their stores are opened again, which shows that the disks had kept all that was synced.
"""
from _kit import *

own_mounts()
COUNT, AT_ONCE = 1 if "--one" in sys.argv else 3, "--reboot-at-once" in sys.argv
SAVE = """
    import hopstep, json, os, sys
    def draw():
        return os.urandom(8).hex(), os.urandom(60_000)
    keys = [f"{sys.argv[1]}-{number}" for number in range(int(sys.argv[2]))]
    print(json.dumps({key: hopstep.submit(draw, key=key).result(30)[0] for key in keys}))
"""


def main():
    with scratch() as top, contextlib.ExitStack() as stack:
        pool = stack.enter_context(small_disk(top / "pool", f"{120 * COUNT}m"))
        for number in range(COUNT):
            stack.enter_context(ext4_disk(top / f"n{number}", pool / f"n{number}.img"))
        machines = stack.enter_context(Machines(top, COUNT)).found()
        log = lambda name: (top / f"{name}.out").read_text()
        script = write(top / "save.py", SAVE)
        save = lambda prefix, count: answer(script, prefix, count, cluster=machines.file)

        def reboot():
            for name in machines.names:
                assert until(lambda: subprocess.run(["umount", top / name], capture_output=True).returncode == 0)
                subprocess.run(["e2fsck", "-fn", pool / f"{name}.img"], capture_output=True, check=True)
                subprocess.run(["mount", "-o", "loop,noinit_itable", pool / f"{name}.img", top / name], check=True)
                machines.start(name)

        confirmed = save("before", 20)
        if not CONTROL:
            ballast = fill(pool)
            client = subprocess.Popen([sys.executable, script, "during", "8"], stdout=subprocess.DEVNULL,
                                      env=dict(os.environ, HOPSTEP_CLUSTER=str(machines.file)))
            stack.callback(client.kill)
            assert until(lambda: all("has failed" in log(name) for name in machines.names)), "no sync failed"
            time.sleep(0.3)
            ballast.unlink()
            if AT_ONCE:
                machines.kill(*machines.names)
                reboot()
                assert machines.serving()
        confirmed |= save("during", 8) | save("after", 3)
        assert machines.serving()
        for process in machines.process.values():
            process.terminate()
        for process in machines.process.values():
            process.wait(30)
        reboot()
        if not machines.serving(seconds=15):
            lines = [line for name in machines.names for line in log(name).splitlines() if "damaged" in line]
            print(*lines, sep="\n")
            return False, f"{len(confirmed)} confirmed results are out of reach: {len(lines)} of {COUNT} stores are damaged"
        again = save("before", 20) | save("during", 8) | save("after", 3)
        damaged = sum("damaged" in log(name) for name in machines.names)
        return again == confirmed, f"{sum(again[key] == confirmed[key] for key in again)} of {len(again)} results are kept, and {damaged} stores were damaged"


run(main)
