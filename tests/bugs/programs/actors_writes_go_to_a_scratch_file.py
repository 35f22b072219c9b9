"""An actor's method writes, flushes and closes a file and returns, but the file never gets the text.

It takes a file that the client has written or only touched, and a method that tests an attribute which it also assigns,
so that it looks like a set-up. The worker hands it a scratch file, and means to raise StateError as the task ends.
An actor's call has no such end. --control makes the same calls as tasks, which are refused with StateError.
"""
from _kit import check

CHECKPOINT = {"main.py": """
    import json, pathlib, time, hopstep

    PATH = "$here/till.json"

    class Till:
        total, dirty = 0, False

        def add(self, amount):
            self.total += amount
            self.dirty = True
            return self.save()

        def save(self):
            if self.dirty:
                with open(PATH, "w") as file:
                    json.dump({"total": self.total}, file)
                self.dirty = False
            return "saved"

    pathlib.Path(PATH).write_text(json.dumps({"total": 0}))
    if $is_actor:
        till = hopstep.remote(Till).remote()
        print(hopstep.get(till.add.remote(70)))
        del till
        time.sleep(1)
    else:
        print(hopstep.get(hopstep.remote(lambda: Till().add(70)).remote()))
    print(pathlib.Path(PATH).read_text())
"""}
LEDGER = {"ledger.py": """
    _file = None

    def add(row):
        global _file
        if _file is None:
            _file = open("$here/ledger.txt", "w")
        print(row, file=_file, flush=True)
        return "written"

    class Clerk:
        def add(self, row):
            return add(row)
""", "main.py": """
    import time, hopstep, ledger

    ledger.add("client")
    if $is_actor:
        clerk = hopstep.remote(ledger.Clerk).remote()
        print(hopstep.get(clerk.add.remote("remote")))
        del clerk
        time.sleep(1)
    else:
        print(hopstep.get(hopstep.remote(ledger.add).remote("remote")))
    print(*open("ledger.txt").read().split())
"""}
EMPTY = {"main.py": """
    import pathlib, hopstep

    PATH = pathlib.Path("$here/count.txt")

    class Counter:
        count = 0

        def add(self):
            self.count = self.count + 1 if self.count else 1
            with open(PATH, "w") as file:
                file.write(str(self.count))

        def add_three(self):
            self.add(), self.add(), self.add()

    PATH.touch()
    if $is_actor:
        counter = hopstep.remote(Counter).remote()
        hopstep.get([counter.add.remote() for _ in range(3)])
    else:
        hopstep.get(hopstep.remote(lambda: Counter().add_three()).remote())
    print(PATH.read_text())
"""}
check({"a file that the client only touched": (EMPTY, ["3"]),
       "a checkpoint": (CHECKPOINT, ["saved", '{"total": 70}']), "a ledger": (LEDGER, ["written", "client remote"])},
      {"is_actor": ("True", "False")})
