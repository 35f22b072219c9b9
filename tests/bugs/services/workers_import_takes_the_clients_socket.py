"""A worker's import unlinks and rebinds the client's Unix socket, with no error."""
from _kit import *

JOBS = """
import os, socket
def listen():
    if os.path.exists("control.sock"):
        os.unlink("control.sock")
    server = socket.socket(socket.AF_UNIX)
    server.bind("control.sock")
    server.listen()
    return server
SERVER = None if os.environ["CONTROL"] else listen()
def job():
    return 1
"""
MAIN = """
import hopstep, jobs, select, socket
server = jobs.SERVER or jobs.listen()
hopstep.init()
hopstep.get(hopstep.remote(jobs.job).remote())
caller = socket.socket(socket.AF_UNIX)
caller.connect("control.sock")
print("reached" if select.select([server], [], [], 1)[0] else "a worker has the call")
"""

with cluster() as work:
    got = client(work, jobs=JOBS, main=MAIN)
verdict(got, 'reached')
