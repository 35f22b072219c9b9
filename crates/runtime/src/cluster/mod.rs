//! The other nodes: who they are, how loaded and how far each is, and the messages that wait for them.

pub mod arrival_rate;
pub mod balance;
pub mod cells;
mod load;
pub mod moves;
pub mod outbox;
pub mod peers;
mod round_trip;
pub mod waiting;
