//! Shared memory between a node and one worker.
