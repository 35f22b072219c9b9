"""An actor's connection is never compared with the client's, so its confirmed inserts are silently rolled back.

The client has turned autocommit on. --control makes the same call as a task, which is refused with StateError.
"""
from _kit import check

PROGRAM = {"store.py": """
    import functools, sqlite3

    @functools.cache
    def db():
        return sqlite3.connect("$here/orders.db")

    def book(order):
        db().execute("insert into orders values (?)", (order,))
        return "booked"

    class Desk:
        def book(self, order):
            return book(order)
""", "main.py": """
    import time, hopstep, store

    store.db().isolation_level = None
    store.db().execute("create table orders(id)")
    if $is_actor:
        desk = hopstep.remote(store.Desk).remote()
        print(hopstep.get(desk.book.remote(17)))
        del desk
        time.sleep(1)
    else:
        print(hopstep.get(hopstep.remote(store.book).remote(17)))
    print(store.db().execute("select * from orders").fetchall())
"""}
check({"autocommit": (PROGRAM, ["booked", "[(17,)]"])}, {"is_actor": ("True", "False")})
