"""An actor's lazy import or set-up destroys the rows that the client wrote before the call, but after it made the actor.

A task's launch tells the worker what the client has imported, set up and written. A call of an actor tells it nothing.
--control makes the actor after the client's writes: the rows are then kept, or StateError is raised.
"""
from _kit import check

IMPORT = {"ledger.py": """
    _file = open("$here/ledger.txt", "w")

    def add(row):
        print(row, file=_file, flush=True)
""", "main.py": """
    import hopstep

    @hopstep.remote
    class Clerk:
        def add(self, row):
            import ledger
            ledger.add(row)

    $early clerk = Clerk.remote()
    import ledger
    ledger.add("c1"), ledger.add("c2")
    $late clerk = Clerk.remote()
    hopstep.get(clerk.add.remote("a1"))
    print(*open("ledger.txt").read().split())
"""}
SET_UP = {"ledger.py": """
    import sqlite3, hopstep

    _db = None

    def db():
        global _db
        if _db is None:
            _db = sqlite3.connect("$here/ledger.db", isolation_level=None)
            _db.executescript("drop table if exists t; create table t(row)")
        return _db

    def add(row):
        db().execute("insert into t values (?)", (row,))

    @hopstep.remote
    class Clerk:
        def add(self, row):
            add(row)
""", "main.py": """
    import hopstep, ledger

    $early clerk = ledger.Clerk.remote()
    ledger.add("c1"), ledger.add("c2")
    $late clerk = ledger.Clerk.remote()
    try:
        hopstep.get(clerk.add.remote("a1"))
    except hopstep.exceptions.HopstepError:  # It was refused.
        ledger.add("a1")
    print(*(row for row, in ledger.db().execute("select * from t")))
"""}
check({"a lazy import": (IMPORT, ["c1 c2 a1"]), "a lazy set-up": (SET_UP, ["c1 c2 a1"])},
      {"early": ("pass;", "#"), "late": ("#", "pass;")})
