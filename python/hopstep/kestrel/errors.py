"""Failures that the commands report in one line."""


class UsageError(Exception):
    """The options make no sense together."""


class RunError(Exception):
    """The demo or the benchmark could not go on."""
