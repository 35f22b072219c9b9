"""What a plugin loaded by exec_module sets in decimal's context is lost to later tasks."""
from _kit import *

PLUGIN = """
import decimal
decimal.getcontext().rounding = decimal.ROUND_HALF_UP
def cents(text):
    return str(decimal.Decimal(text).quantize(decimal.Decimal("0.01")))
"""
JOBS = """
import importlib.util, os, sys
def job():
    if os.environ["CONTROL"]:
        import plugin
    elif "plugin" not in sys.modules:
        path = os.path.join(os.environ["PLUGINS"], "plugin.py")
        spec = importlib.util.spec_from_file_location("plugin", path)
        sys.modules["plugin"] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(sys.modules["plugin"])
    return sys.modules["plugin"].cents("2.125")
"""
MAIN = """
import os
os.environ["PLUGINS"] = os.getcwd()
import hopstep, jobs
hopstep.init()
job = hopstep.remote(jobs.job)
print([hopstep.get(job.remote(), timeout=10) for _ in range(3)])
"""

with cluster() as work:
    got = client(work, plugin=PLUGIN, jobs=JOBS, main=MAIN)
verdict(got, "['2.13', '2.13', '2.13']")
