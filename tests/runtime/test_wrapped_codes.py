"""A driver's error that a library has wrapped in its own."""

import test_task_state_servers as servers

postgres, run = servers.postgres, servers.run


def test_an_error_inside_sqlalchemys_keeps_its_code(run, postgres):
    module = f"""import psycopg2, sqlalchemy
def connect(): return psycopg2.connect(host={postgres!r}, user='postgres')
def f():
    with sqlalchemy.create_engine('postgresql+psycopg2://', creator=connect).connect() as it:
        it.exec_driver_sql('select 1 / 0')"""
    script = "import m\ntry: call(m.f)\nexcept m.sqlalchemy.exc.DataError as it:\n"
    script += "    print(it.__cause__.pgcode, it.orig.pgcode)"
    assert run(script, "", {"m": module}) == "22012 22012\n"


def test_an_error_that_a_task_returns_keeps_its_code(run, postgres):
    module = f"""import psycopg2
def f():
    try: psycopg2.connect(host={postgres!r}, user='postgres').cursor().execute('select 1 / 0')
    except psycopg2.Error as it: return it.add_note('tried once') or [it]"""
    assert run("import m\nprint(call(m.f)[0].pgcode)", "", {"m": module}) == "22012\n"
