"""A script's function or object that is given to an actor runs with the globals of an earlier call, even another client's.

--control gives each call a new actor.
"""
from _kit import check

RUNNER = """
    import subprocess, sys, hopstep

    @hopstep.remote
    class Runner:
        def run(self, function, km):
            return function(km)
"""
SWEEP = {"main.py": RUNNER + """
    runner = Runner.remote()
    for rate in (1, 2, 3):
        $renew runner = Runner.remote()
        print(hopstep.get(runner.run.remote(lambda km: km * rate, 10)))
"""}
CLASS = {"main.py": RUNNER + """
    class Tariff:
        RATE = 1
        def __call__(self, km):
            return km * self.RATE

    runner = Runner.remote()
    for Tariff.RATE in (1, 2):
        $renew runner = Runner.remote()
        print(hopstep.get(runner.run.remote(Tariff(), 10)))
"""}
TWO_CLIENTS = {"main.py": RUNNER + """
    hopstep.init(namespace="freight")
    RATE = 2
    runner = Runner.options(name="runner").remote()
    first = runner
    $renew first = Runner.remote()
    print(hopstep.get(first.run.remote(lambda km: km * RATE, 10)), flush=True)
    subprocess.run([sys.executable, "other.py"], check=True)
""", "other.py": """
    import hopstep

    hopstep.init(namespace="freight")
    RATE = 50
    print(hopstep.get(hopstep.get_actor("runner").run.remote(lambda km: km + RATE, 10)))
"""}
check({"a sweep": (SWEEP, ["10", "20", "30"]), "a class's setting": (CLASS, ["10", "20"]),
       "two clients": (TWO_CLIENTS, ["20", "60"])}, {"renew": ("#", "pass;")})
