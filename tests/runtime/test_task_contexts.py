"""A task has its own launch's context variables and class settings, and those that imports set."""

import pytest

from support import run_script

MONEY = """
    import contextvars, decimal
    CURRENCY = contextvars.ContextVar("currency", default="USD")
    CURRENCY.set("EUR")
    decimal.getcontext().prec = 7
    decimal.getcontext().traps[decimal.FloatOperation] = True
    def look():
        context = decimal.getcontext()
        return CURRENCY.get(), context.prec, context.traps[decimal.FloatOperation], context.rounding
"""


@pytest.mark.parametrize("define", ["def", "async def"])
def test_later_tasks_get_what_an_import_set_and_nothing_of_its_tasks(write_script, define):
    write_script(MONEY, "money.py")
    write_script(
        "import contextvars\nCUSTOMER = contextvars.ContextVar('c', default='all')", "m.py"
    )
    script = write_script(f"""
        import decimal, os, hopstep, m
        @hopstep.remote
        {define} quote(customer):
            if customer:
                m.CUSTOMER.set(customer)
                decimal.getcontext().rounding = decimal.ROUND_UP
            import money
            return os.getpid(), m.CUSTOMER.get(), *money.look()
        hopstep.init(num_cpus=1)
        first, second = (hopstep.get(quote.remote(it)) for it in ("acme", None))
        print(first[0] == second[0], *first[1:], *second[1:])
    """)
    right = "True acme EUR 7 True ROUND_UP all EUR 7 True ROUND_HALF_EVEN\n"
    assert run_script(script).stdout == right


# No task goes on until all have begun.
SHARED = """
    import os, time, hopstep
    @hopstep.remote(num_cpus=0)
    def meet(folder, name):
        open(f"{folder}/{name}", "x").close()
        while len(os.listdir(folder)) < 6:
            time.sleep(0.01)
    os.mkdir(FOLDER := os.path.dirname(__file__) + "/met")
    hopstep.init(num_cpus=1)
"""


def test_a_shared_task_and_its_child_have_the_variables_of_its_launch(write_script):
    write_script(MONEY + "    CUSTOMER = contextvars.ContextVar('customer')", "money.py")
    script = write_script(f"""{SHARED}
    import money
    @hopstep.remote
    def bill():
        return money.CUSTOMER.get()
    @hopstep.remote(shares_process=True)
    def quote(number):
        hopstep.get(meet.remote(FOLDER, number))
        return f"{{money.CUSTOMER.get()}}{{hopstep.get(bill.remote())}}{{money.CURRENCY.get()}}"
    refs = []
    for number, customer in enumerate("abccdd"):
        money.CUSTOMER.set(customer)
        refs.append(quote.remote(number))
    print(*hopstep.get(refs))
    """)
    assert run_script(script).stdout == "aaEUR bbEUR ccEUR ccEUR ddEUR ddEUR\n"


@pytest.mark.parametrize(
    ("tariff", "wait"),
    [
        ("given", "hopstep.get(ref)"),
        ("Tariff", "hopstep.get(ref)"),
        ("given", "await ref"),
        ("given", "ref.future().result()"),
    ],
)
def test_a_shared_task_has_its_own_class_settings_after_a_wait(write_script, tariff, wait):
    script = write_script(f"""{SHARED}
    class Tariff:
        RATE = 0
    @hopstep.remote(shares_process=True)
    {"async " * ("await" in wait)}def price(number, given):
        ref = meet.remote(FOLDER, number)
        {wait}
        return {tariff}.RATE
    print(*hopstep.get([price.remote(Tariff.RATE, Tariff()) for Tariff.RATE in range(6)]))
    """)
    assert run_script(script).stdout == "0 1 2 3 4 5\n"


LOADS = {
    "by hand": "sys.modules['money'] = m = module_from_spec(spec); spec.loader.exec_module(m)",
    "locally": "with decimal.localcontext(): import money",
    "in a thread": "ThreadPoolExecutor(1).submit(__import__, 'money').result()",
}


@pytest.mark.parametrize(
    ("load", "right"), [("by hand", "7 7"), ("in a thread", "28 28"), ("locally", "28 28")]
)
def test_a_module_that_is_loaded_otherwise_acts_as_in_a_script(write_script, load, right):
    write_script(MONEY, "money.py")
    script = write_script(f"""
        import decimal, sys, hopstep
        from concurrent.futures import ThreadPoolExecutor
        from importlib.util import find_spec, module_from_spec
        @hopstep.remote
        def precision():
            if "money" not in sys.modules:
                spec = find_spec("money")
                {LOADS[load]}
            import money
            return decimal.getcontext().prec
        hopstep.init(num_cpus=1)
        print(*(hopstep.get(precision.remote()) for _ in range(2)))
    """)
    assert run_script(script).stdout == right + "\n"


SET_UPS = {
    "a flag": """
        ready = False
        def set_up():
            global ready
            if not ready:
                ready = True
                configure()
    """,
    "a caller's test": """
        ready = None
        def load():
            global ready
            ready = configure() or True
        def set_up():
            if ready is None:
                load()
    """,
    "a cache": """
        @functools.cache
        def set_up():
            configure()
    """,
    "an object": """
        class App:
            ready = False
            def set_up(self):
                if self.ready:
                    return
                configure()
                self.ready = True
        app = App()
        set_up = app.set_up
    """,
}
CONFIGURE = """
        import contextvars, decimal, functools
        TENANT, CUSTOMER, INNER = (contextvars.ContextVar(it, default="none") for it in "tci")
        def configure():
            TENANT.set("acme")
            INNER.reset(INNER.set("undone"))
            decimal.getcontext().prec = 7
        def look():
            context = decimal.getcontext()
            return TENANT.get(), CUSTOMER.get(), INNER.get(), context.prec, context.rounding
"""
QUOTE = """
        import decimal, hopstep, m
        {define} quote(customer):
            m.set_up()
            if customer:
                m.CUSTOMER.set(customer)
                decimal.getcontext().rounding = decimal.ROUND_UP
            return m.look()
        hopstep.init(num_cpus=1)
"""
QUOTES = "acme ann none 7 ROUND_UP\nacme none none 7 ROUND_HALF_EVEN\n"


@pytest.mark.parametrize(
    ("set_up", "define"), [*((it, "def") for it in SET_UPS), ("a flag", "async def")]
)
def test_later_tasks_get_what_a_set_up_set_and_nothing_of_its_tasks(write_script, set_up, define):
    write_script(CONFIGURE + SET_UPS[set_up], "m.py")
    script = write_script(f"""{QUOTE.format(define=define)}
        for customer in "ann", None:
            print(*hopstep.get(hopstep.remote(quote).remote(customer)))
    """)
    assert run_script(script).stdout == QUOTES


@pytest.mark.parametrize("once", [SET_UPS["a flag"], "\n        def set_up(): import settings"])
def test_an_async_actors_calls_get_what_an_import_or_a_set_up_set(write_script, once):
    write_script(CONFIGURE + once, "m.py")
    write_script("import m\nm.configure()", "settings.py")
    script = write_script(f"""{QUOTE.format(define="def")}
        @hopstep.remote
        class Desk:
            async def quote(self, customer):
                return quote(customer)
        desk = Desk.remote()
        for customer in "ann", None:
            print(*hopstep.get(desk.quote.remote(customer)))
    """)
    assert run_script(script).stdout == QUOTES


def test_an_import_keeps_nothing_of_a_tasks_in_a_variable_that_both_set(write_script):
    """A dict that is copied for each change, as in asgiref and werkzeug."""
    write_script("import m\nm.put(currency='EUR')", "money.py")
    write_script("import m\nold = m.LOCAL.get()\nm.put(language='en')\nm.put(**old)", "labels.py")
    module = """
        import contextvars
        LOCAL = contextvars.ContextVar("local", default={})
        def put(**items):
            LOCAL.set(LOCAL.get() | items)
    """
    write_script(module, "m.py")
    script = write_script("""
        import hopstep, m
        @hopstep.remote
        def greet(language):
            if language:
                m.put(language=language)
            import labels, money
            return m.LOCAL.get()
        hopstep.init(num_cpus=1)
        print(*(hopstep.get(greet.remote(it)) for it in ("fr", None)))
    """)
    right = "{'language': 'fr', 'currency': 'EUR'} {'currency': 'EUR'}\n"
    assert run_script(script).stdout == right


def test_a_memo_a_count_and_a_tasks_own_object_are_no_set_ups(write_script):
    module = """
        import contextvars, functools
        VARIABLES = MEMO, TABLE, COUNT, OWN = [contextvars.ContextVar(it) for it in "mtco"]
        table, calls = {}, 0
        @functools.cache
        def memo(customer):
            MEMO.set(customer)
        class Request:
            user = None
            def bind(self, customer):
                if self.user is None:
                    self.user = customer
                    OWN.set(customer)
        def serve(customer):
            global calls
            found = [it.get(None) for it in VARIABLES]
            is_in = False
            def log_in():
                nonlocal is_in
                if not is_in:
                    is_in = OWN.set("logged in")
            memo(customer), Request().bind(customer), log_in()
            if customer not in table:
                table[customer] = TABLE.set(customer)
            if calls < 9:
                calls += 1
                COUNT.set(customer)
            return calls, *found
    """
    write_script(module, "m.py")
    script = write_script("""
        import hopstep, m
        hopstep.init(num_cpus=1)
        print(*[hopstep.get(hopstep.remote(m.serve).remote(it)) for it in "ab"][1])
    """)
    assert run_script(script).stdout == "2 None None None None\n"


def test_an_actors_threads_get_the_constructors_settings_but_not_its_connection(write_script):
    module = """
        import contextvars, sqlite3
        LOCAL = contextvars.ContextVar("local", default={})
        def db():
            if "db" not in LOCAL.get():
                LOCAL.set(LOCAL.get() | {"db": sqlite3.connect(":memory:")})
            return LOCAL.get()["db"]
        class Orders:
            def __init__(self):
                LOCAL.set({"rate": 3})
                db()
            def rate(self):
                return db().execute("select ?", [LOCAL.get()["rate"]]).fetchone()
    """
    write_script(module, "m.py")
    script = write_script("""
        import hopstep, m
        hopstep.init(num_cpus=1)
        print(*hopstep.get(hopstep.remote(max_concurrency=2)(m.Orders).remote().rate.remote()))
    """)
    assert run_script(script).stdout == "3\n"
