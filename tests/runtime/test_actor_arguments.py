"""A call brings the script's globals as they are at its launch, and wipes no state."""

import pytest

from support import run_script

RUNNER = """
    import hopstep

    @hopstep.remote
    class Runner:
        def run(self, function, *args):
            return function(*args)

    runner = Runner.remote()
    run = lambda *args: hopstep.get(runner.run.remote(*args))
"""
PROGRAMS = {
    "a global": (
        """
    for rate in 1, 2, 3:
        print(run(lambda km: km * rate, 10))
    """,
        "10 20 30",
    ),
    "a class's settings": (
        """
    class Tariff:
        RATE, EXTRAS = 1, {"toll": 0}

        def __call__(self, km):
            return km * self.RATE + self.EXTRAS["toll"] + fee

    for Tariff.RATE, Tariff.EXTRAS["toll"], fee in (1, 0, 0), (2, 0, 0), (2, 3, 0), (2, 3, 100):
        print(run(Tariff(), 10))
    """,
        "10 20 23 123",
    ),
    "state in a class": (
        """
    class Order:
        booked, count = [], 0

        def __call__(self):
            Order.booked.append(self)
            Order.count += 1
            return len(Order.booked) * Order.count

    for _ in range(2):
        print(run(Order()), hopstep.get(hopstep.remote(lambda: run(Order())).remote()))
    """,
        "1 4 9 16",
    ),
    "state in a global": (
        """
    seen = []
    for _ in range(3):
        print(run(lambda: seen.append(1) or len(seen)))
    """,
        "1 2 3",
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_each_call_has_its_own_settings_and_the_actors_state(shared_cluster, write_script, name):
    program, expected = PROGRAMS[name]
    done = run_script(write_script(RUNNER + program), cluster=shared_cluster)
    assert done.stdout.split() == expected.split()


def test_a_method_never_says_that_it_saved_what_went_to_a_scratch_file(
    shared_cluster, write_script, tmp_path
):
    script = write_script(f"""
        import pathlib, hopstep

        PATH = pathlib.Path({str(tmp_path / "till")!r})

        @hopstep.remote
        class Till:
            is_saved = False

            def save(self):
                if not self.is_saved:
                    with open(PATH, "w") as file:
                        file.write("70")
                    self.is_saved = True

        PATH.write_text("0")
        try:
            hopstep.get(Till.remote().save.remote())
            print(PATH.read_text())
        except hopstep.exceptions.StateError:
            print("refused")
    """)
    assert run_script(script, cluster=shared_cluster).stdout in ("70\n", "refused\n")
