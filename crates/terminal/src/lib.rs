//! The terminal debugger.
