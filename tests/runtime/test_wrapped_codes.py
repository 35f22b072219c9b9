"""A driver's error that a library has wrapped in its own."""

import test_task_state_servers as servers

from known_issues.open_bugs import expect, known

postgres, run = servers.postgres, servers.run


@known("an error in another's attribute travels by its own pickle")
def test_an_error_inside_sqlalchemys_keeps_its_code(run, postgres):
    module = f"""import psycopg2, sqlalchemy
def connect(): return psycopg2.connect(host={postgres!r}, user='postgres')
def f():
    with sqlalchemy.create_engine('postgresql+psycopg2://', creator=connect).connect() as it:
        it.exec_driver_sql('select 1 / 0')"""
    script = "import m\ntry: call(m.f)\nexcept m.sqlalchemy.exc.DataError as it:\n"
    script += "    print(it.__cause__.pgcode, it.orig.pgcode)"
    cause, orig = run(script, "", {"m": module}).split()
    assert cause == "22012"
    expect(orig, "22012")
