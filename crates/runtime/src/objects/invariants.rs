//! What is true of the objects between turns.

use hopstep_protocol::{ObjectId, Outcome};
use rustc_hash::FxHashMap;

use crate::{Host, Runtime};

pub fn assert_invariants(rt: &Runtime<impl Host>) {
    let objects = &rt.objects;
    let lent = objects.loans.values().flat_map(|loans| loans.iter());
    let granted = rt.workers.values().flat_map(|worker| worker.grants.iter());
    let left = objects.leftovers.iter().flat_map(|pages| pages.iter());
    let contained = objects.table.iter().flat_map(|(_, object)| &object.outcome).flat_map(Outcome::refs);
    let mut users = FxHashMap::<ObjectId, u32>::default();
    for (id, count) in lent.chain(granted).chain(left).chain(contained.map(|id| (*id, &1))) {
        *users.entry(id).or_default() += count;
    }
    for (id, count) in users {
        let is_retained = objects.table.get(&id).is_some_and(|object| object.ref_count >= count);
        assert!(is_retained, "each loan, each grant and each value that contains a ref retains its object");
    }
    assert!(objects.loans.keys().all(|peer| !rt.peers.is_gone(*peer)), "nothing is lent to an evicted node");
    for (_, object) in objects.table.iter() {
        assert!(object.ref_count > 0, "an object that nothing retains is freed in that turn");
        assert!(
            !object.is_readable() || object.waiters.is_empty(),
            "nobody waits for a value that can be read"
        );
        assert!(!rt.peers.is_gone(object.owner), "no object waits for an evicted owner");
    }
}
