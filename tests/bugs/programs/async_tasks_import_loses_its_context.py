"""A context variable that a module's import sets is lost to all later tasks, if an `async def` task imported it first.

--control makes the task a plain `def`.
"""
from _kit import check

PROGRAM = {"money.py": """
    import contextvars

    CURRENCY = contextvars.ContextVar("currency", default="USD")
    CURRENCY.set("EUR")

    def currency():
        return CURRENCY.get()
""", "main.py": """
    import hopstep, money

    @hopstep.remote
    $define quote():
        import money
        return money.currency()

    print(*(hopstep.get(quote.remote()) for _ in range(3)))
"""}
check({"three calls": (PROGRAM, ["EUR EUR EUR"])}, {"define": ("async def", "def")}, workers=1)
