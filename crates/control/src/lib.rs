//! Membership and saved jobs, on Raft.
