"""The settings of a client's process that travel to its tasks."""
