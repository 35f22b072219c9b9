"""`--replay TASK --code DIR`."""

import pytest
from debugging import result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, run_hopstep, run_script

SCRIPT = """
    import hopstep, tariff

    LIMIT = 5

    def share(cents, parts):
        return cents // parts

    @hopstep.remote
    def split(parts):
        return share(hopstep.get(tariff.price.remote(6)), parts)

    tariff.FEE = 7
    refs = [tariff.price.remote(0), split.remote(0)]
    hopstep.wait(refs, num_returns=2)
    print(*(hopstep.job(ref).id for ref in refs))
"""
TARIFF = """
    import hopstep

    FEE = 0

    @hopstep.remote
    def price(km):
        return FEE + 600 // km
"""


@pytest.fixture
def failed(cluster, write_script):
    """The ids of a module's task and of the script's own."""
    write_script(TARIFF, "tariff.py")
    return run_script(write_script(SCRIPT), cluster=cluster).stdout.split()


def test_a_failure_runs_against_a_mended_module_and_its_new_import(cluster, failed, write_script):
    write_script("LEAST = 2", "fix/limits.py")
    mended = TARIFF.replace("// km", "// max(km, limits.LEAST)").replace(
        "t hopstep", "t hopstep, limits"
    )
    folder = write_script(mended, "fix/tariff.py").parent
    done = run_hopstep("debug", "--replay", failed[0], "--code", folder, cluster=cluster, input="")
    assert "The replay returned 307" in done.stdout
    with Session() as s:
        assert result(s.replay(failed[0], code=folder)) == 307
        s.replay(failed[0])
        assert "ZeroDivisionError" in s.wait(PATIENCE).exception


def test_the_scripts_own_functions_get_their_new_bodies(s, failed, write_script):
    folder = write_script(SCRIPT.replace("// parts", "// (parts or 1)"), "fix/script.py").parent
    assert result(s.replay(failed[1], code=folder)) == 107
    write_script(TARIFF.replace("600", "1200"), "fix/tariff.py")
    assert result(s.replay(failed[1], code=folder)) == 207


def test_a_fix_that_could_not_take_effect_is_refused(s, failed, write_script):
    folder = write_script("", "fix/other.py").parent
    for code, words in (folder / "nowhere", "cannot read"), (folder, "none of the task's code"):
        with pytest.raises(ValueError, match=words):
            s.replay(failed[1], code=code)
    write_script(SCRIPT.replace("LIMIT = 5", "LIMIT = 6"), "fix/script.py")
    with pytest.raises(ValueError, match="only its functions' bodies"):
        s.replay(failed[1], code=folder)


def test_a_replay_on_call_finds_its_originals_actors_and_its_own(cluster, tmp_path):
    @hopstep.remote
    class Rates:
        def __init__(self, rate):
            self.rate = rate

        def read(self):
            return self.rate

    @hopstep.remote
    def read(name):
        return hopstep.get(hopstep.get_actor(name).read.remote())

    @hopstep.remote
    def quote(mended):
        mended.stat()
        _own = Rates.options(name="own").remote(2)
        return hopstep.get(read.remote(tmp_path.name)) * hopstep.get(read.remote("own"))

    _rates = Rates.options(name=tmp_path.name).remote(7)
    hopstep.wait([ref := quote.remote(tmp_path / "mended")])
    (tmp_path / "mended").touch()
    run_hopstep("credentials", "issue", "ada", "--role", "oncall", cluster=cluster, cwd=tmp_path)
    job, ada = hopstep.job(ref).id, tmp_path / "ada/cluster.json"
    assert "returned 14" in run_hopstep("debug", "--replay", job, cluster=ada, input="").stdout
