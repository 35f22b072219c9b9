"""When a copy ends, a command that it started outlives it for a moment, sees the end of its input, and commits to production.

The engineer allows the command and its connection, and resumes at the next effect: "The copy ends, and nothing is sent".
The command stands for a bulk loader, which commits when its input ends. It is a race, so six copies are tried.
--control has the copy's own process keep the connection, and commit in a `finally` block.
"""
import socket
from _kit import *

LOADER = '''
    import os, socket, sys
    link = socket.socket()
    link.connect(("127.0.0.1", int(sys.argv[1])))
    print("ready", flush=True)
    rows = os.read(0, 99)
    os.read(0, 99)
    os.write(link.fileno(), rows + b"COMMIT")
'''
DESK = '''
    import os, socket, subprocess, sys, time, hopstep

    def pay():
        time.sleep(0.5)
        socket.socket().connect(("127.0.0.1", 9))

    @hopstep.remote
    def book(work, port, how):
        if not (work / "booked").exists():
            return (work / "booked").touch()
        if how == "itself":
            link = socket.socket()
            link.connect(("127.0.0.1", port))
            try:
                pay()
            finally:
                link.sendall(b"COMMIT")
        command = [sys.executable, "-I", work / "loader.py", str(port)]
        loader = subprocess.Popen(command, stdin=-1, stdout=-1, bufsize=0)
        loader.stdout.readline()
        loader.stdin.write(b"row 1 of 2; ")
        pay()
'''


def main():
    import hopstep
    from hopstep.debug import Session
    how = "itself" if CONTROL else "command"
    with cluster() as work, socket.create_server(("127.0.0.1", 0)) as server:
        desk, _ = load(work, "desk", DESK)
        write(work / "loader.py", LOADER)
        sent = []
        for _ in range(6):
            (work / "booked").unlink(missing_ok=True)
            with Session() as s:
                s.catch("book", returns=True, copy=True)
                hopstep.get(desk.book.remote(work, server.getsockname()[1], how))
                stop = s.wait(20)
                while not (stop.reason == "effect" and stop.detail.endswith(":9")):
                    if stop.reason == "effect":
                        stop = stop.allow(20)
                    else:
                        stop.resume()
                        stop = s.wait(20)
                run_ended(s, stop)
                server.settimeout(10)
                with server.accept()[0] as link:
                    link.settimeout(10)
                    sent.append(link.recv(99))
    return not any(sent), f"after the ends of six copies the server got {sent}"


run(main)
