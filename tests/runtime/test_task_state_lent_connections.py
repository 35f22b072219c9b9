"""A pool's connection that acts as the client's refuses no task."""

import pytest
import test_task_state_servers as servers
from test_task_state_connections import SERVER
from test_task_state_effects import TRIED

postgres, run = servers.postgres, servers.run

MODULES = {
    "one VACUUM by SQLAlchemy": """
ENGINE = engine()
ENGINE.connect().close()
def first():
    with ENGINE.connect().execution_options(isolation_level="AUTOCOMMIT") as db:
        db.exec_driver_sql("vacuum pg_am")
def f():
    with ENGINE.connect() as db: return db.exec_driver_sql("select 1").scalar()
""",
    "autocommit at each loan": """
POOL = psycopg2.pool.ThreadedConnectionPool(1, 4, DSN)
def f():
    db = POOL.getconn()
    db.autocommit = True
    return POOL.putconn(db) or 1
first = f
""",
}


@pytest.mark.parametrize("name", MODULES)
def test_a_task_runs(run, postgres, name):
    modules = {"m": SERVER.format(postgres) + MODULES[name]}
    assert run(TRIED + "m.first(), print(tried(m.f))", "", modules) == "1\n"
