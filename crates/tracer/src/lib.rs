//! Stops, steps and inspects Python threads.
