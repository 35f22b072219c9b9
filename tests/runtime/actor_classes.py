"""Actors that several test files use."""

import os
import time

import hopstep


def await_file(path):
    while not path.exists():
        time.sleep(0.01)


@hopstep.remote
class Ledger:
    def __init__(self, *entries):
        self.entries = list(entries)

    def add(self, entry):
        self.entries.append(entry)
        return len(self.entries)

    def read(self):
        return self.entries

    def where(self):
        return hopstep.current().node, os.getpid()

    def apply(self, function, *args):
        return function(*args)

    def stall(self, folder):
        (folder / "began").touch()
        await_file(folder / "go")

    def stamp(self, log, caller, number):
        """Leaves a record that outlives the instance."""
        self.entries.append(number)
        row = hopstep.current().attempt, len(self.entries)
        with log.open("a") as file:
            file.write(f"{caller} {number} {row[0]} {row[1]}\n")
        return row
