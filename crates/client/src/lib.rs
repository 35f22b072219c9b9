//! A client: a runtime with no slots, on one connection.
