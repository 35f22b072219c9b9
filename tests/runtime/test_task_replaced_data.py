"""Data in `py_modules` reaches a node's copy, however it is edited."""

import pytest
import test_task_places as places

run = places.run

FILES = {
    "shop/__init__.py": places.SHOP.replace('with_name("rates.txt")', 'parent / "a/b/rates.txt"'),
    "shop/a/b/rates.txt": "old",
}
WRITE = "os.makedirs('shop/a/b'), shop.RATES.write_text('new')"
MAP = "(kept := mmap.mmap(os.open(shop.RATES, os.O_RDWR), 0)).write(b'new')"
EDITS = {
    "a folder is made anew": f"shutil.rmtree('shop/a/b'), {WRITE}",
    "a folder above is swapped": f"os.rename('shop/a', 'old'), {WRITE}",
    "a map": MAP.replace(
        "os.open(shop.RATES, os.O_RDWR)", "(file := open(shop.RATES, 'r+')).fileno()"
    )
    + ", kept.close(), file.close()",
    # Every file is looked at once a second.
    "a map that stays open": f"{MAP}, time.sleep(1.1)",
}


@pytest.mark.parametrize("name", EDITS)
def test_the_next_launch_has_the_edit(run, name):
    script = f"import mmap, shutil, time\n{places.TRIED}{places.SHIPS}call(shop.read)\n"
    script += f"{EDITS[name]}, call(lambda: 0)\n{places.FAR.format('shop.read')}"
    assert run(script, FILES) == ["new"]
