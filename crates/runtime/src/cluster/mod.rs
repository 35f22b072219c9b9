//! The other nodes: who they are, how loaded and how far each is, and the messages that wait for them.

pub mod arrival_rate;
pub mod balance;
mod load;
mod neighbours;
pub mod outbox;
pub mod peers;
mod round_trip;
pub mod vacancies;
pub mod waiting;
