"""Restores of a backup, each on one machine."""

import json
import shutil
import subprocess

from support.processes import HOPSTEP


def start_alone(machines, name):
    machines.start(name, options=("--join", machines.addresses[name]))
    return machines.hear(name, "is serving|is not used|names a later restore")[0]


def restore(machines, backup, name, under=()):
    shutil.rmtree(machines.dir / name, ignore_errors=True)
    words = ["restore", machines.dir / backup, "--data-dir", machines.dir / name]
    subprocess.run([*under, *HOPSTEP, *words], check=True, capture_output=True)
    return start_alone(machines, name)


def clients_file(machines):
    """The last restored node's cluster file, with every machine's address."""
    nodes = [{"name": name, "address": at} for name, at in machines.addresses.items()]
    file = machines.file.with_name("client.json")
    file.write_text(json.dumps(json.loads(machines.file.read_text()) | {"nodes": nodes}))
    return file
