//! A node with a copy of a value whose owner is lost.

use hopstep_protocol::peer::{Estate, Loan, Message, Resolved, Run, Standing};
use hopstep_protocol::{JobId, Member, Mint, Outcome, PeerId, Spec, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

/// Whether the node repays such a loan at once, and so keeps its own copy.
fn keeps_its_copy_against(standing: Standing) -> bool {
    let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
    let mut node = Runtime::new(settings, SimHost::new(NODE, NODE));
    let (maker, other, mut mint) = (PeerId::node(2), PeerId::node(3), Mint::new(CLIENT, WorkerId::CLIENT));
    let object = mint.object();
    let mut run = |owner, standing| {
        let task = mint.task(1);
        let spec = Spec { call: call(task), job: JobId(task), depth: 0 }.into();
        let loans = vec![Loan { object, owner, standing }];
        Message::Run(Run { spec, attempt: 1, solo: false, deps: Vec::new(), loans, marker: None })
    };
    node.on_message(CLIENT, run(maker, Standing::Title));
    node.on_message(CLIENT, Message::Fetch(object));
    let value =
        Resolved { outcome: Outcome::Value(Value::plain(0).pickle(Vec::new(), false)), arbiter: None };
    node.on_message(maker, Message::Value { object, value, estate: Estate::default() });
    node.on_member(&Member { peer: maker, up: false, ..the_node() });
    node.on_message(other, run(other, standing));
    node.host.sent.iter().any(|(to, message)| *to == other && matches!(message, Message::Repay(_)))
}

#[test]
fn two_copies_never_come_to_borrow_from_each_other() {
    assert!(keeps_its_copy_against(Standing::Copy));
    assert!(keeps_its_copy_against(Standing::Lost));
}

#[test]
fn a_copy_gives_way_to_a_new_owner() {
    assert!(!keeps_its_copy_against(Standing::Title));
}
