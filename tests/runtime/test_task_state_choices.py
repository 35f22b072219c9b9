"""`share`, `per_worker`, `explain`, fresh modules and the set-up hook."""

import textwrap

import pytest
from state_scripts import SECRETS, runner

import hopstep

run_program = pytest.fixture(runner)

BILLING = """
import functools, os, sqlite3
DRY_RUN, PASSWORD, RATES, SEEN, POOL, _db = False, None, {"north": 1}, [], None, None
@functools.cache
def zones(): return ["north"]
def charge():
    global _db
    _db = _db or sqlite3.connect("")
    return DRY_RUN, RATES[zones()[0]]
def note(it):
    SEEN.append(it)
    return SEEN[0]
def prepare():
    global POOL
    SEEN.append(os.getpid())
    POOL = sqlite3.connect("")
def look(): return POOL.total_changes, SEEN == [os.getpid()], DRY_RUN
"""


@pytest.fixture
def run(run_program):
    def run(script):
        script = "import billing\n" + textwrap.dedent(script)
        return run_program(script, "", {"billing": BILLING}).splitlines()

    return run


def test_a_conflict_fails_only_its_tasks_until_it_is_settled(run):
    assert run("""
        billing.SEEN.append("client")
        note = hopstep.remote(billing.note)
        try:
            hopstep.get(note.remote("task"))
        except hopstep.exceptions.StateError as error:
            print('hopstep.share("billing.SEEN")' in str(error))
        print(call(billing.charge))
        for settle in hopstep.share, hopstep.per_worker, hopstep.share:
            settle("billing.SEEN")
            print(hopstep.get(note.remote("task")))
    """) == ["True", "(False, 1)", "client", "task", "client"]


def test_what_is_each_workers_is_not_sent_though_tasks_only_read_it(run):
    assert run("""
        hopstep.per_worker("billing.RATES")
        billing.DRY_RUN, billing.RATES["north"] = True, 7
        print(call(billing.charge), call(lambda: call(billing.charge)))
    """) == ["(True, 1) (True, 1)"]


@pytest.mark.parametrize(
    ("outer", "part", "change"),
    [
        ("billing.RATES", "['north']", "billing.RATES['north'] = 'secret'"),
        ("billing.POOL", ".key", "billing.POOL = types.SimpleNamespace(key='secret')"),
    ],
)
def test_what_is_each_workers_is_not_sent_inside_another_value(run, outer, part, change):
    assert run(f"""
        import types
        hopstep.per_worker("{outer}{part}")
        look = hopstep.remote(lambda: "secret" in repr({outer}))
        print(hopstep.get(look.remote()))
        {change}
        try:
            print(hopstep.get(look.remote()))
        except hopstep.exceptions.StateError as error:
            print(str(error).split()[-1])
        print(call(billing.note, 1))
        hopstep.per_worker("{outer}")
        print(hopstep.get(look.remote()))
    """) == ["False", f'hopstep.per_worker("{outer}")', "1", "False"]


@pytest.mark.parametrize(
    "hook", ["billing.prepare", "'billing.prepare'", "lambda: billing.prepare()"]
)
@pytest.mark.parametrize("state", ["client", "fresh"])
def test_the_hook_runs_once_in_each_worker(run, hook, state):
    assert run(f"""
        hopstep.init(module_state={state!r}, runtime_env={{"worker_process_setup_hook": {hook}}})
        billing.DRY_RUN = True
        look = hopstep.remote(billing.look)
        refs = [look.options(node=it).remote() for it in ["n0", "n1"] * 9]
        print({{*hopstep.get(refs), hopstep.submit(look).result()}}, billing.POOL)
    """) == [f"{{(0, True, {state == 'client'})}} None"]


def test_a_hook_that_raises_fails_the_task(run):
    assert (
        run("""
        hopstep.init(runtime_env={"worker_process_setup_hook": lambda: 1 / 0})
        for _ in range(2):
            try:
                call(billing.charge)
            except ZeroDivisionError:
                print("failed")
    """)
        == ["failed"] * 2
    )


def test_fresh_modules_have_none_of_the_clients_state(run):
    assert run("""
        from billing import RATES
        hopstep.init(module_state="fresh")
        billing.DRY_RUN, RATES["north"], os.environ["ZONE"] = True, 7, "north"
        print(call(lambda: (billing.charge(), RATES, os.getenv("ZONE"))))
    """) == ["((False, 1), {'north': 7}, None)"]


def test_explain_says_what_travels_and_needs_no_cluster(run):
    assert run("""
        billing.DRY_RUN, billing.PASSWORD, LIMIT = True, "made up", 3
        billing.charge()
        print(hopstep.explain(lambda: (billing.charge(), LIMIT)))
        print(hopstep.is_initialized())
    """) == [
        "The client's:",
        "  billing.DRY_RUN (changed since the import)",
        "  billing.RATES",
        "The worker's own:",
        "  billing._db: billing.charge writes it",
        "  billing.zones: it is a cache",
        "The script's, copied with the function:",
        "  LIMIT",
        "Changed, but not sent, as the code does not name them:",
        "  billing.PASSWORD",
        "False",
    ]


@pytest.mark.parametrize("use", ["repr(billing)", "getattr(billing, 'RATES')", "getattr(os, name)"])
def test_a_global_that_no_task_names_is_not_in_the_worker(run, use):
    script = f"""
billing.DRY_RUN, billing.PASSWORD = secret(), secret()
def look(name, other):
    {use}, billing.charge.__globals__[other]
    return secrets()
found = call(look, "sep", "__name__")
print(billing.DRY_RUN in found, billing.PASSWORD in found)
"""
    assert run(SECRETS + script) == ["True False"]


def test_a_launch_with_nothing_changed_runs_no_python_of_ours(run):
    assert run("""
        import decimal, numpy
        billing.DRY_RUN, os.environ["ZONE"], decimal.getcontext().prec = True, "north", 9
        billing.charge()
        tasks, files = [*map(hopstep.remote, [billing.charge, lambda: billing.RATES])], set()
        [hopstep.get(it.remote()) for it in tasks * 3]
        sys.setprofile(lambda frame, *_: files.add(frame.f_code.co_filename))
        refs = [it.remote() for it in tasks * 50]
        sys.setprofile(None)
        print([it for it in files if it.startswith(hopstep.__path__[0])])
    """) == ["[]"]


def test_launches_with_refs_and_a_tasks_begin_and_end_run_no_python_of_ours(run):
    assert run("""
        SCALE, billing.DRY_RUN = 2, True
        class Order:
            size = 3

        def ours(files):
            return sorted(it for it in files if it.startswith(hopstep.__path__[0]))

        def watch():
            sys.files = set()
            sys.setprofile(lambda frame, *_: sys.files.add(frame.f_code.co_filename))

        @hopstep.remote
        def child(*refs):
            return billing.DRY_RUN, SCALE, Order.size

        @hopstep.remote
        def parent(refs):
            child.remote(*refs)
            before = ours(getattr(sys, "files", ["first"])), hasattr(sys, "files")
            watch()
            return before

        ref = hopstep.put(1)
        [hopstep.get([child.remote(ref), parent.remote([ref])]) for _ in range(3)]
        watch()
        refs = [child.remote(ref) for _ in range(5)]
        sys.setprofile(None)
        print(ours(sys.files))
        # A worker's first tasks load their functions.
        print(([], True) in [hopstep.get(parent.remote([ref])) for _ in range(40)])
    """) == ["[]", "True"]


@pytest.mark.parametrize(
    ("statement", "words"),
    [
        ("hopstep.share(billing.RATES)", "not a dict"),
        ("hopstep.share('RATES')", "is not a name such as"),
        ("hopstep.share('biling.RATES')", "not in one of the program's own modules"),
        ("hopstep.share('os.sep')", "not in one of the program's own modules"),
        ("hopstep.per_worker('billing.RATS')", "there is no billing.RATS"),
        ("ROWS = []; hopstep.per_worker('__main__.ROWS')", "move it to a module"),
        ("hopstep.init(module_state='fresh'); hopstep.share('billing.RATES')", "nothing is sent"),
    ],
)
def test_a_bad_declaration_is_refused(run, statement, words):
    (said,) = run(f"try:\n    {statement}\nexcept (TypeError, ValueError) as it:\n    print(it)")
    assert words in said


@pytest.mark.parametrize(
    "options", [{"module_state": "new"}, {"runtime_env": {"worker_process_setup_hook": 3}}]
)
def test_init_refuses_a_bad_choice(options):
    with pytest.raises((TypeError, ValueError), match="must be"):
        hopstep.init(**options)
