"""A set-up that runs once for each name sets a context variable. Its note stays in the worker, and the variable ends.

--control: the getter's argument has a default. Model-made.
"""
from _plain_kit import compare

LIB = """
    import contextvars, functools
    rate = contextvars.ContextVar("rate", default=0)

    @functools.cache
    def configure($parameter):
        rate.set(5)

    def task():
        configure("prod")
        return rate.get()
"""
MAIN = """
    from calls import run
    import lib
    print([run(lib.task) for _ in range(5)])
"""
compare({"cached": {"lib.py": LIB, "main.py": MAIN}}, {"parameter": ("env", "env=None")})
