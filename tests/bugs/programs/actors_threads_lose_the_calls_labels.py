"""What an actor's method launches from a thread pool has none of the call's labels, so the order's work cannot be found.

--control runs the same function as a task.
"""
from _kit import check

PROGRAM = {"main.py": """
    import concurrent.futures, hopstep

    @hopstep.remote
    def leg():
        return hopstep.current().labels

    def route():
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            return pool.submit(lambda: hopstep.get(leg.remote())).result()

    @hopstep.remote
    class Desk:
        def route(self):
            return route()

    desk = Desk.remote()
    print(hopstep.get($callee.options(labels={"order": "O-17"}).remote()))
"""}
check({"labels": (PROGRAM, ["{'order': 'O-17'}"])}, {"callee": ("desk.route", "hopstep.remote(route)")}, may_refuse=False)
