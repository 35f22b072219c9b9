//! The whole crate on loopback sockets.

mod access;
mod backbone;
mod busy;
mod crowd;
mod guests;
mod nodes;
mod outages;
mod proxy;
mod shortcuts;
mod watching;
mod world;
