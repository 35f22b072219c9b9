"""A voter whose store has an unreadable block exits at each start, where it should set the damaged store aside and fetch another.

strace gives EIO, as a bad sector does, for reads of the old state.redb past its header. --control spoils the file's bytes instead.
"""
from _kit import *


def main():
    with scratch() as top, Machines(top, 3).found() as machines:
        machines.kill("n2")
        state = top / "n2/control/store/state.redb"
        if CONTROL:
            state.write_bytes(b"\1" * state.stat().st_size)
        else:
            machines.command = write(top / "on-a-bad-disk", f"""
                #!/bin/sh
                exec strace -f -o /dev/null -P {state} -e trace=pread64 -e inject=pread64:error=EIO:when=3+ "{HOPSTEP}" "$@"
            """)
            machines.command.chmod(0o700)
        machines.start("n2")
        is_aside = lambda: any((top / "n2/control").glob("store.damaged-*"))
        assert until(lambda: is_aside() or machines.process["n2"].poll() is not None, 20), "the store was opened"
        return is_aside(), "the store was set aside" if is_aside() else (top / "n2.out").read_text().splitlines()[-1]


run(main)
