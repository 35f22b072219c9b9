//! The node process: drives the runtime with sockets, clocks and workers.
