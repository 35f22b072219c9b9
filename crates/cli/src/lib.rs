//! The hopstep command.
