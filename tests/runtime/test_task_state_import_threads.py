"""What an import that a worker repeats does on other threads."""

import pytest
from state_scripts import runner
from test_task_state_effects import TRIED

run = pytest.fixture(runner)

RESETS = {
    "table": (
        "sqlite3.connect(path).executescript('drop table if exists t; create table t (a)')",
        "with m.sqlite3.connect(m.PATH) as db: db.execute('insert into t values (7)')",
        "db.execute('select a from t').fetchall()",
    ),
    "folder": (
        "shutil.rmtree(path, ignore_errors=True), os.mkdir(path)",
        "with open(m.PATH + '/7', 'w') as file: file.write('row')",
        "os.listdir(m.PATH)",
    ),
}


@pytest.mark.parametrize("name", RESETS)
def test_an_imports_pool_leaves_the_clients_rows(run, tmp_path, name):
    reset, write, read = RESETS[name]
    module = f"""import concurrent.futures, os, shutil, sqlite3
PATH = {str(tmp_path / "rows")!r}
def reset(path): {reset}
with concurrent.futures.ThreadPoolExecutor() as pool: pool.submit(reset, PATH).result()
def f(): pass"""
    assert run(f"{TRIED}{write}\ntried(m.f), print(len({read}))", "", {"m": module}) == "1\n"
