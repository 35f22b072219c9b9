//! The engine alone, on orders of messages that real processes seldom produce.

mod bench;
mod catches;
mod parsing;
mod retries;
mod steps;
mod stops;
mod timing;
mod vouching;
