"""With `shares_process=True`, a task's child gets the context variable of another request, such as another customer.

The client sets a module's ContextVar before each launch, and no task changes anything. --control shares no process.
"""
from _kit import check

PROGRAM = {"quotes.py": """
    import contextvars, time, hopstep

    CUSTOMER = contextvars.ContextVar("customer", default="public")

    @hopstep.remote
    def look_up():
        time.sleep(0.05)

    @hopstep.remote
    def bill():
        return CUSTOMER.get()

    @hopstep.remote(shares_process=$shares)
    def quote():
        hopstep.get(look_up.remote())
        return hopstep.get(bill.remote())
""", "main.py": """
    import hopstep, quotes

    refs = {}
    for number in range(16):
        quotes.CUSTOMER.set(customer := f"c{number}")
        refs[customer] = quotes.quote.remote()
    wrong = [f"{it} billed as {got}" for it, ref in refs.items() if (got := hopstep.get(ref)) != it]
    print(len(wrong), "wrong", *wrong[:2])
"""}
check({"16 customers": (PROGRAM, ["0 wrong"])}, {"shares": ("True", "False")})
