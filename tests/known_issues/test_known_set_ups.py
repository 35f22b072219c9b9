"""Open bugs: a library's objects that a script's task names."""

HEAD = """
import os, sys
sys.dont_write_bytecode = True
os.chdir(os.path.dirname(__file__))
import hopstep
PLAIN = "plain" in sys.argv

def call(function, *args):
    return function(*args) if PLAIN else hopstep.get(hopstep.remote(function).remote(*args))
"""
