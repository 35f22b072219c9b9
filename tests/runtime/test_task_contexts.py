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
