//! What is true of the owner between turns.

use super::OwnedState;
use crate::{Host, Runtime};

pub fn assert_invariants(rt: &Runtime<impl Host>) {
    let owner = &rt.owner;
    let bytes: usize = owner.tasks.values().map(|owned| owned.bytes).sum();
    assert_eq!(bytes, owner.argument_bytes, "the bytes of arguments are counted");
    for owned in owner.tasks.values() {
        let call = &owned.spec.call;
        assert!(call.refs().all(|id| rt.objects.contains_key(&id)), "a task retains its arguments");
        assert!(
            owned.retries_used <= call.options.max_retries,
            "a task has no more retries than it asked for"
        );
        assert_ne!(owned.state, OwnedState::Needs(0), "a task that needs nothing is ready");
        assert!(owned.peer().is_none_or(|peer| !rt.peers.is_gone(peer)), "no task waits for an evicted node");
        assert!(
            owned.early.is_empty() || owned.is_inherited(),
            "only an earlier owner sends results one by one"
        );
    }
}
