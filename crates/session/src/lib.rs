//! The debugging engine under every front end.
