"""The route-pricing service, its seeded orders, and the closed form that checks its answers."""
