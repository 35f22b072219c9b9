//! The objects: what each ref resolves to, who holds it and waits for it, and how it passes between peers.

mod contents;
mod copies;
mod held;
mod invariants;
mod loans;
mod owner_chain;
mod pacing;
mod receipts;
mod standbys;
mod table;
mod titles;
mod transfer;
mod unread;
mod values;

use hopstep_protocol::{ObjectId, Outcome, PeerId};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::contents::{offer_loans, take_offer};
pub use self::copies::{
    SEND_EVERY, check_copies, copies_lost_peer, drop_copy_of_code, drop_unused_values, is_copying_for,
    on_copy_message, on_value_moved, send_pieces, serve_code,
};
pub use self::held::Replacer;
pub use self::invariants::assert_invariants;
pub use self::loans::{
    become_owner, borrow, lend, lend_directly, lend_to_child, name_other_owner, prefer_to_draining,
    repay_lender, settle_loans_with, switch_lender, take_loan, take_repayment, turn, turn_from_draining,
};
pub use self::owner_chain::{
    ask_again_for_value, ask_earlier_owner_for, keep_returned_refs_of, lack_room_for,
    release_returned_refs_of, serve_later_owner,
};
pub use self::pacing::{PIECE_BYTES, takes_piece};
pub use self::receipts::{ask_again_for_receipts, take_ask_for_receipt, take_receipt};
pub use self::standbys::{
    awaits_standby, close_lines, cover, cover_call, forget_line, is_closed, is_only_promised_to,
    look_at_standbys, on_standby_message, standby_of, stands_by_for, stop_standing_by, uncover,
};
use self::table::Table;
pub use self::titles::{
    ask_again_for_titles, give_up_titles, on_title_message, release_secured_results, titles_lost_peer,
    unless_only_lent,
};
pub use self::transfer::{
    MAX_CARGO_BYTES, accept_transfer, decline_transfer, fit_in_transfer, is_lost_here,
    is_worth_another_attempt, leads_to_lost_ref, tasks_behind, too_large, transfer_refs,
};
pub use self::unread::{expect_reader_of_task, note_read, report_what_is_left, tell_client};
pub use self::values::{
    INLINE_BYTES, Object, ObjectMut, Waiter, add_result, fetch, free_unheld, grant, hand_out,
    hand_out_argument, is_lost, keep, load_stored, lost, lost_input, put, release, release_all,
    release_holds, release_leftovers, replace_unshared, reset, resolve, resolve_result, restore, retain,
    serve_value, stop_waiting, sweep_waiters, take_grant_back, take_resolved, take_value, wait_for,
};
use crate::agent::Records;
use crate::ref_map::{Holds, Pages};

#[derive(Default)]
pub struct Objects<A: Records> {
    /// An object is here while something holds it, and until the end of that turn.
    table: Table<A>,
    /// Those to free at the end of the turn, unless something holds them by then.
    unheld: Vec<ObjectId>,
    /// What has been lent to each peer, and how often.
    loans: FxHashMap<PeerId, Holds>,
    /// The holds of workers and peers that have gone, which were too many for one turn.
    leftovers: Vec<Pages<u32>>,
    /// The returned refs that are kept for each lost later owner.
    unclaimed: FxHashMap<PeerId, Vec<ObjectId>>,
    /// The returned refs that have failed here without each earlier owner's word. Any value of its must go unread.
    overruled: FxHashMap<PeerId, FxHashSet<ObjectId>>,
    /// How often each returned ref's value has come and found no room.
    tries_for_room: FxHashMap<ObjectId, u32>,
    /// How often an object has been given a lost outcome.
    losses: u64,
    /// The refs whose lines of owners are closed.
    lines: standbys::Lines,
    copies: copies::Copies,
    paces: pacing::Paces,
    titles: titles::Titles,
    unread: unread::Unread,
}

read_only!(Objects<A>.table: Table<A>);

impl<A: Records> Objects<A> {
    pub fn outcome(&self, id: ObjectId) -> Option<&Outcome> {
        self.table.get(&id)?.outcome.as_ref()
    }

    /// Another owner than the one that it has here, if a loan of it has named one.
    pub fn other_owner(&self, id: ObjectId) -> Option<PeerId> {
        self.table.get(&id)?.other_owner
    }

    pub fn is_stored(&self, id: ObjectId) -> bool {
        self.table.get(&id).is_some_and(|object| object.is_stored)
    }

    /// While this stays the same, no further object is lost.
    pub fn losses(&self) -> u64 {
        self.losses
    }

    pub fn loans(&self) -> &FxHashMap<PeerId, Holds> {
        &self.loans
    }

    pub fn unclaimed(&self) -> &FxHashMap<PeerId, Vec<ObjectId>> {
        &self.unclaimed
    }

    /// For an object that is pending again, and whose outcome has been asked for already.
    pub fn add_waiter(&mut self, id: ObjectId, waiter: Waiter) {
        self.table.change(id, |object| object.waiters.push(waiter));
    }

    pub fn note_overruled(&mut self, earlier_owner: PeerId, id: ObjectId) {
        self.overruled.entry(earlier_owner).or_default().insert(id);
    }

    /// No peer is going to send the outcome.
    pub fn stop_asking(&mut self, id: ObjectId) {
        self.table.change(id, |object| object.asked = None);
    }

    /// Whether another peer holds a ref of this one's, which it may have yet to read.
    pub fn has_loans(&self) -> bool {
        self.loans.values().any(|loans| !loans.is_empty())
    }

    /// Whether a borrower would lose a value with this peer. A client fetches each as soon as it exists.
    pub fn is_relied_on(&self, outlives_it: impl Fn(PeerId, ObjectId) -> bool) -> bool {
        let is_needed =
            |peer: &PeerId, id| (!peer.is_guest() || self.is_pending(id)) && !outlives_it(*peer, id);
        self.loans.iter().any(|(peer, loans)| loans.keys().any(|id| is_needed(peer, id)))
    }

    pub fn is_settled(&self) -> bool {
        self.unheld.is_empty()
    }

    pub fn has_leftovers(&self) -> bool {
        !self.table.is_empty() || !self.copies.is_empty() || !self.unread.is_empty()
    }

    #[inline]
    pub fn debug_mut(&mut self, id: ObjectId) -> Option<ObjectMut<'_, A>> {
        self.table.get_mut(&id).map(|it| it.debug_mut())
    }

    pub fn change_debug(&mut self, id: ObjectId, change: impl FnOnce(ObjectMut<'_, A>)) {
        if let Some(object) = self.debug_mut(id) {
            change(object);
        }
    }

    /// It may leave out those that the agent does not watch.
    pub fn all_debug_mut(&mut self) -> impl Iterator<Item = (ObjectId, ObjectMut<'_, A>)> {
        self.table.unshelved_mut().map(|(id, object)| (id, object.debug_mut()))
    }
}
