"""Expressions on real data give their values, and can bring them home."""

import datetime

import orders
import pandas
import pytest
import tables
from tracing import place, stop_at

import hopstep
from hopstep.debug import EvaluationError
from support import PATIENCE, launch

EXPRESSIONS = [
    "df.describe()",
    "df[df.lane == 'HAM']",
    "df.groupby('lane').km.sum()",
    "df.merge(df, on='lane')",
    "df.lane.str.lower().value_counts().to_dict()",
    "df.query('km > 10').sort_values('km').to_csv()",
    "df.pivot_table(index='lane', values='km')",
    "pd.read_parquet(__import__('io').BytesIO(df.to_parquet()))",
    "small.describe()",
    "small.filter(pl.col('lane') == 'HAM')",
    "small.join(small, on='lane').sort(pl.all())",
    "big.group_by('lane').agg(pl.col('km').mean()).sort('lane')",
    "big.lazy().filter(pl.col('km') % 7 == 0).select(pl.len()).collect(engine='streaming')",
    "big.head(2).select(pl.col('km').map_elements(lambda km: [km][0], return_dtype=pl.Int64))",
    "pl.read_csv(small.write_csv().encode())",
    "big.to_pandas().groupby('lane').km.max()",
    "table.group_by('lane').aggregate([('km', 'sum')]).sort_by('lane').to_pydict()",
    "table.join(table, 'lane', right_suffix='_r').num_rows",
    "table.filter(pc.field('km') > 10).to_pandas()",
    "(matrix @ matrix).sum()",
    "round(np.linalg.svd(matrix, compute_uv=False)[0])",
]


@pytest.mark.parametrize("cpus", [1, 2])
@pytest.mark.parametrize("is_warm", [False, True])
def test_everyday_expressions_give_their_values(session, is_warm, cpus):
    values = tables.values(300_000)
    session.break_at(place(tables.prices, "prices"))
    ref = launch(session, tables.prices.options(num_cpus=cpus), *values.values(), is_warm)
    stop = session.wait(PATIENCE)
    names = vars(tables) | values | {"table": tables.pa.table(tables.LEGS)}
    for expression in EXPRESSIONS:
        assert stop.eval(expression) == repr(eval(expression, names)), expression
    assert stop.locals()["small"] == repr(values["small"])
    assert stop.eval("df.drop(columns='km', inplace=True)") == "None"
    stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == tables.work(**values)


def test_tables_go_by_their_shape_and_expand_to_columns(session):
    stop, _ = stop_at(session, "prices", tables.prices, *tables.values(3).values(), False)
    assert stop.args.startswith("df=<DataFrame of shape (3, 2)>, small=<DataFrame of shape (3, 2)>")
    for table in ["df", "small", "table"]:
        assert [column.name for column in stop.children(table)] == ["lane", "km"]
    assert [cell.display for cell in stop.children("df.lane", start=1)] == ["'OSL'", "'HAM'"]


def test_a_decorated_task_shows_its_own_arguments(session):
    stop, _ = stop_at(session, "divides", orders.price_leg, orders.Leg(lane="HAM", km=5))
    assert (stop.function, stop.args) == ("price_leg", "leg=Leg(lane='HAM', km=5)")


def test_a_file_object_never_reads_another_file(session, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    first.write_text("rates")
    second.write_text("secrets")
    stop, ref = stop_at(session, "reads", tables.reads, str(first), str(second))
    assert stop.eval("([open(second) for _ in range(99)], rates.read())[1]") == "'tes'"
    with pytest.raises(EvaluationError, match="Bad file descriptor"):
        stop.eval("([open(second) for _ in range(99)], ledger.read())[1]")
    stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == ("tes", "rates")


def test_what_an_expression_prints_is_shown(session, tmp_path, capsys):
    (tmp_path / "file").touch()
    stop, _ = stop_at(session, "reads", tables.reads, str(tmp_path / "file"), "")
    assert stop.eval("print('é', end=' ') or log.warning('low') or 7") == "7"
    assert stop.eval("__import__('os').write(1, b'raw')") == "3"
    assert capsys.readouterr().out == "é low\nraw"
    with pytest.raises(EvaluationError, match=r"ZeroDivisionError.*\n.*\nhalfway"):
        stop.eval("print('halfway') or 1 / 0")
    stop.eval("print('x' * 1_000_000)")
    assert capsys.readouterr().out.endswith("x... (1000001 bytes in all)\n")


def test_a_value_comes_home(session):
    values = tables.values(5_000_000)
    stop, _ = stop_at(session, "prices", tables.prices, *values.values(), False)
    pandas.testing.assert_frame_equal(stop.value("df[df.km > 10]"), values["df"][1:])
    assert stop.value("big").equals(values["big"])
    assert stop.value("is_warm") is False
    with pytest.raises(EvaluationError, match="cannot pickle"):
        stop.value("(row for row in df)")


def test_names_at_the_prompt_last_through_steps_and_never_reach_the_task(session, capsys):
    stop, ref = stop_at(session, "adds", orders.reads_totals, [1, 2, 3])
    assert stop.exec("import xml.dom.minidom\nfrom statistics import mean\nbefore = total") is None
    assert stop.exec("seen = []\ndef twice(x):\n    return 2 * x\ntwice(mean(kms))") == "4"
    stop = stop.until()
    assert stop.exec("for km in kms:\n    seen.append(km)") is None
    stop.exec("seen.append(total - before)")
    assert stop.value("seen") == [1, 2, 3, 12]
    for code in ["total = 0", "kms[0] = 5", "total += 1", "del kms", "a, total = 1, 2"]:
        with pytest.raises(EvaluationError, match="nothing in the debugger can change the job"):
            stop.exec(code)
    stop.exec("total = 5\nrows = (km for km in kms)")
    assert "total is as it was" in (remarks := capsys.readouterr().out)
    assert "rows is not kept" in remarks
    reader = stop.follow()
    assert reader.eval("twice(len(seen)), xml.dom.minidom.Node.TEXT_NODE") == "(8, 3)"
    reader.exec("del seen")
    with pytest.raises(EvaluationError, match="NameError"):
        reader.eval("seen")
    reader.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == {"total": 13}


def test_a_jobs_arguments_are_listed_as_people_know_them(session):
    values = orders.Leg(lane="HAM", km=5), pandas.DataFrame(tables.LEGS), tables.np.float64(1.5)
    stop, _ = stop_at(session, "quote", orders.quote, *values, datetime.date(2026, 1, 4))
    [task] = session.tasks(stop.job_id)
    assert task.args == "<Leg object>, <DataFrame>, 1.5, date(2026, 1, 4)"
