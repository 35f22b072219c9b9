"""Pickles for what goes by value: a script's functions and classes, and exceptions."""
