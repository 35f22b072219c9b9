"""Module state: what a client's modules hold, which of it travels, and how a worker gets that."""
