"""Kestrel Freight: a route-pricing service, with a demo and a benchmark built on it.

All of it is a user's program. It reaches hopstep through the public API and commands alone.
"""
