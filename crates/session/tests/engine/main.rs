//! The engine alone, on orders of messages that real processes seldom produce.

mod bench;
mod catches;
mod copies;
mod guards;
mod launches;
mod leases;
mod parsing;
mod retries;
mod steps;
mod stops;
mod strays;
mod timing;
