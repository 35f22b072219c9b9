//! The other nodes: who they are, how loaded and how far each is, and the messages that wait for them.

pub mod balance;
mod lag;
pub mod outbox;
pub mod peers;
pub mod tempo;
