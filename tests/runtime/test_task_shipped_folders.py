"""A node's copy of a folder gives tasks what the client's gives plain calls."""

import pytest

from support import run_script

SHOP = """
import importlib.resources
DATA = importlib.resources.files("shop")
def rules(): return sorted(it.name for it in DATA.glob("*.txt"))
"""


@pytest.mark.parametrize(
    ("change", "found"),
    [
        ("os.rename('shop', 'far')", "a.txt"),
        ("(shop.DATA / 'b.txt').touch()", "a.txt b.txt"),
    ],
    ids=["another machine", "the client's"],
)
def test_a_resources_path_that_an_import_keeps_leads_to_the_files(
    shared_cluster, write_script, change, found
):
    write_script(SHOP, "shop/__init__.py")
    write_script("", "shop/a.txt")
    script = write_script(f"""
        import hopstep, os, shop
        hopstep.init(runtime_env=dict(py_modules=[shop]))
        {change}
        print(*hopstep.get(hopstep.remote(shop.rules).remote()))
    """)
    assert run_script(script, cluster=shared_cluster, cwd=script.parent).stdout == f"{found}\n"


RULES = """
import configparser, glob, os
(CONFIG := configparser.ConfigParser())["paths"] = {"rules": os.path.dirname(__file__)}
CONFIG["fees"] = {"rate": os.environ.get("RATE", "1")}
def rules(): return len(glob.glob(CONFIG["paths"]["rules"] + "/*.txt")), CONFIG["fees"]["rate"]
"""


@pytest.mark.parametrize("rate", ["1", "7"])
def test_a_path_in_a_librarys_object_is_the_nodes(shared_cluster, write_script, rate):
    write_script(RULES, "shop/__init__.py")
    write_script("", "shop/a.txt")
    script = write_script("""
        import hopstep, os, shop
        hopstep.init(runtime_env=dict(py_modules=[shop]))
        os.rename("shop", "far")
        print(*hopstep.get(hopstep.remote(shop.rules).remote()))
    """)
    done = run_script(script, cluster=shared_cluster, cwd=script.parent, env={"RATE": rate})
    assert done.stdout == f"1 {rate}\n"


def test_a_resource_that_the_client_has_removed_is_gone(shared_cluster, write_script):
    module = """
        import importlib.resources
        PRICES = importlib.resources.files("shop") / "prices.txt"
        def read(): return PRICES.read_text() if PRICES.exists() else "none"
    """
    write_script(module, "shop/__init__.py")
    write_script("old", "shop/prices.txt")
    script = write_script("""
        import hopstep, shop
        shop.PRICES.unlink()
        print(hopstep.get(hopstep.remote(shop.read).remote()))
    """)
    assert run_script(script, cluster=shared_cluster, cwd=script.parent).stdout == "none\n"


def test_a_package_in_a_working_dir_wins_over_a_file(shared_cluster, write_script):
    # A folder may be listed in any order.
    for at in range(20):
        for end in [".py", "/__init__.py"][:: 1 if at % 2 else -1]:
            write_script(f"END = {end!r}", f"rates{at}{end}")
    script = write_script("""
        import hopstep, os
        hopstep.init(runtime_env={"working_dir": os.path.dirname(__file__)})
        def ends(): return {__import__(f"rates{it}").END for it in range(20)}
        print(*hopstep.get(hopstep.remote(ends).remote()))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "/__init__.py\n"
