"""A client with no debugger, which runs the one job on its input and prints the answer."""

import json
import pickle
import sys
import threading
from pathlib import Path

import hopstep
from hopstep.exceptions import GetTimeoutError

from . import record, untidy

if __name__ == "__main__":
    hopstep.init()
    print("connected", flush=True)
    job, options = pickle.load(sys.stdin.buffer)
    caller = record.Caller(Path(job.folder), "stranger")
    threading.Thread(target=caller.watch_gateways, args=[job.label], daemon=True).start()
    ref = untidy.quote.options(**options).remote(job)
    while True:
        try:
            print(json.dumps(untidy.read_once(job.habits.wait, ref)))
            break
        except (GetTimeoutError, TimeoutError):
            caller.write("timeout", label=job.label, role="client")
