"""If anything is imported during a task, even inside `strptime`, all its context variables stay set for later tasks.

The next request gets the last one's customer and decimal rounding. --control leaves the `strptime` out.
"""
from _kit import check

PROGRAM = {"quotes.py": """
    import contextvars, datetime, decimal, hopstep

    CUSTOMER = contextvars.ContextVar("customer", default="public")

    @hopstep.remote
    def quote(customer, day):
        if customer:
            CUSTOMER.set(customer)
            decimal.getcontext().rounding = decimal.ROUND_UP
        $parse
        return f"{CUSTOMER.get()} {decimal.Decimal('2.121').quantize(decimal.Decimal('0.01'))}"
""", "main.py": """
    import hopstep, quotes

    for customer in ("acme", None):
        print(hopstep.get(quotes.quote.remote(customer, "2027-01-10")))
"""}
check({"two requests": (PROGRAM, ["acme 2.13", "public 2.12"])},
      {"parse": ('datetime.datetime.strptime(day, "%Y-%m-%d")', "pass")}, may_refuse=False, workers=1)
