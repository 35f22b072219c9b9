"""A module's `hopstep.remote(partial(...))`, or a remote bound or class method, cannot be launched by a task.

The StateError says that the import made no such object, though it did. --control wraps plain functions.
"""
from _kit import check


def program(callable_):
    return {"rates.py": f"""
        import functools, hopstep

        def price(rate, km):
            return rate * km

        def double(km):
            return 2 * km

        class Tariff:
            def price(self, km):
                return 2 * km

            @classmethod
            def usual(cls, km):
                return 2 * km

        leg = hopstep.remote({callable_} if $is_on else double)

        @hopstep.remote
        def route():
            return hopstep.get(leg.remote(10))
    """, "main.py": """
        import hopstep, rates

        print(hopstep.get(rates.route.remote()))
    """}, ["20"]


check({it: program(it) for it in ("functools.partial(price, 2)", "Tariff().price", "Tariff.usual")},
      {"is_on": ("True", "False")}, may_refuse=False)
