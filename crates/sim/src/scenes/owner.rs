//! A client whose task has returned the ref of a child that is still running.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Debug, Pace, SessionRoute, StepId, Token};
use hopstep_protocol::peer::{
    Loan, Message, Provenance, Resolved, ReturnedRef, ReturnedRefState, Transfer, Verdict,
};
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{Failure, JobId, Member, Mint, ObjectId, Outcome, PeerId, Spec, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

/// It launched the child, whose ref came up through `NODE`.
const MAKER: PeerId = PeerId::node(2);

struct Scene {
    client: Runtime<SimHost>,
    returned_ref: ObjectId,
}

impl Scene {
    fn new() -> Self {
        Self::with_results(1)
    }

    fn with_results(returns: u32) -> Self {
        Self::with_loans(returns, 0)
    }

    /// The child's last `lent` results are only lent.
    fn with_loans(returns: u32, lent: usize) -> Self {
        let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
        let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
        client.on_member(&the_node());
        let [task, child] = [CLIENT, NODE].map(|origin| Mint::new(origin, WorkerId::CLIENT).task(1));
        let launch = Launch { by: Ticket::CLIENT, call: call(task), debug: None };
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
        client.settle();

        let mut call = call(child);
        call.options.returns = returns;
        let (returned_ref, refs): (_, Vec<_>) = (child.result(0), call.results().collect());
        let spec = Spec { call, job: JobId(task), depth: 1, callers: 0, lineage: Default::default() }.into();
        let state = ReturnedRefState::Pending {
            spec,
            line: vec![MAKER, NODE],
            attempt: 1,
            retries_used: 0,
            is_joining: false,
            left: None,
            debug: Default::default(),
        };
        let (inherited, lent) = refs.split_at(refs.len() - lent);
        let returned_refs = inherited
            .iter()
            .map(|&object| ReturnedRef { history: None, object, state: state.clone() })
            .collect();
        let loans = lent
            .iter()
            .map(|&object| Loan { object, owner: NODE, provenance: Provenance::Original })
            .collect();
        let transfer = Transfer { returned_refs, loans, ..Transfer::default() };
        let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(refs, false))].into());
        client.on_message(NODE, Message::Done { task, attempt: 1, verdict, transfer });
        client.settle();
        client.host.sent.clear();
        Self { client, returned_ref }
    }

    /// The client begins a `get` of the child's result, for a second.
    fn get(&mut self, marking: bool) {
        let (by, objects, timeout) = (Ticket::CLIENT, vec![self.returned_ref], Some(SECOND));
        let waiting = Waiting { by, request: 1, objects, timeout, aside: false, marking };
        self.client.on_worker(WorkerId::CLIENT, FromWorker::Get(waiting));
        self.client.settle();
    }

    fn hear_pace(&mut self, from: PeerId, pace: Pace) {
        let message = AgentMessage::Pace { object: self.returned_ref, pace: pace.into(), lag: None };
        self.client.on_message(from, Message::Debug(Box::new(Debug::Agent(message))));
    }

    fn reply_by(&mut self, time: Duration) -> Option<&Reply> {
        self.client.set_time(time);
        self.client.settle();
        let mut told = self.client.host.told.iter();
        told.find_map(
            |(_, message)| if let ToWorker::Reply { reply, .. } = message { Some(reply) } else { None },
        )
    }
}

#[test]
fn with_no_pause_the_get_times_out() {
    let mut scene = Scene::new();
    scene.get(true);
    assert!(matches!(scene.reply_by(SECOND), Some(Reply::TimedOut)));
}

#[test]
fn a_hold_that_waited_out_a_stall_stops_a_timer_that_is_due() {
    let mut scene = Scene::new();
    scene.get(true);
    scene.client.set_time(2 * SECOND);
    scene.hear_pace(NODE, Pace::Paused);
    assert!(scene.reply_by(2 * SECOND).is_none());
}

#[test]
fn a_pace_that_comes_round_from_another_node_starts_no_timer() {
    let mut scene = Scene::new();
    scene.get(true);
    scene.hear_pace(NODE, Pace::Paused);
    scene.hear_pace(PeerId::node(3), Pace::Normal);
    scene.client.settle();
    assert!(scene.reply_by(2 * SECOND).is_none());
}

#[test]
fn a_later_owner_runs_a_call_whose_maker_has_lost_one_of_its_refs() {
    let mut scene = Scene::new();
    scene.get(false);
    let value = Resolved { outcome: Outcome::Failed(Failure::Lost, "ref 1 is lost".into()), arbiter: None };
    scene.client.on_message(
        NODE,
        Message::Value { object: scene.returned_ref, value, transfer: Transfer::default() },
    );
    assert!(scene.reply_by(Duration::ZERO).is_none());
    let is_rerun = |message: &Message| matches!(message, Message::Run(run) if run.spec.call.task == scene.returned_ref.0);
    assert!(scene.client.host.sent.iter().any(|(_, message)| is_rerun(message)));
}

#[test]
fn a_later_owner_asks_the_maker_when_the_later_owner_between_them_is_lost() {
    let mut scene = Scene::new();
    scene.client.on_member(&Member { name: "maker".into(), peer: MAKER, ..the_node() });
    scene.get(false);
    scene.client.on_member(&Member { up: false, ..the_node() });
    scene.client.settle();
    assert!(
        matches!(scene.client.host.sent[..], [(MAKER, Message::Inherit(_))]),
        "{:?}",
        scene.client.host.sent
    );

    let value =
        Resolved { outcome: Outcome::Value(Value::plain(1).pickle(Vec::new(), false)), arbiter: None };
    scene.client.on_message(
        MAKER,
        Message::Value { object: scene.returned_ref, value, transfer: Transfer::default() },
    );
    assert!(matches!(scene.reply_by(Duration::ZERO), Some(Reply::Got(_))));
}

#[test]
fn a_later_owner_asks_again_for_as_long_as_an_earlier_owner_is_a_member() {
    let Scene { mut client, .. } = Scene::new();
    let [maker, other] =
        [MAKER, PeerId::node(3)].map(|peer| Member { name: peer.to_string(), peer, ..the_node() });
    [&maker, &other].into_iter().for_each(|member| client.on_member(member));
    let objects = vec![Mint::new(NODE, WorkerId::CLIENT).task(1).result(0)];
    let waiting =
        Waiting { by: Ticket::CLIENT, request: 1, objects, timeout: None, aside: false, marking: false };
    client.on_worker(WorkerId::CLIENT, FromWorker::Get(waiting));
    for member in [the_node(), maker] {
        for _ in 0..3 {
            client.host.sent.clear();
            client.on_peer_lost(member.peer);
            client.settle();
            let sent = &client.host.sent;
            assert!(matches!(sent[..], [(to, Message::Inherit(_))] if to == member.peer), "{sent:?}");
        }
        client.on_member(&Member { up: false, ..member });
        client.settle();
    }
    client.host.sent.retain(|(_, message)| !matches!(message, Message::Load(..)));
    assert!(matches!(client.host.sent.last(), Some((to, Message::Run(_))) if *to == other.peer));
}

#[test]
fn the_results_of_an_inherited_task_count_only_together() {
    let mut scene = Scene::with_results(2);
    scene.get(false);
    for index in [0, 1] {
        assert!(scene.reply_by(Duration::ZERO).is_none());
        let (object, transfer) = (scene.returned_ref.0.result(index), Transfer::default());
        let outcome = Outcome::Value(Value::plain(1).pickle(Vec::new(), false));
        scene.client.on_message(
            NODE,
            Message::Value { object, value: Resolved { outcome, arbiter: None }, transfer },
        );
    }
    assert!(matches!(scene.reply_by(Duration::ZERO), Some(Reply::Got(_))));
}

#[test]
fn a_follow_ends_at_an_arbiter_that_no_longer_has_the_value() {
    let Scene { mut client, returned_ref } = Scene::new();
    let token = Token::new(SessionRoute { session: SESSION, via: NODE }, StepId(1));
    let arm = AgentMessage::Arm { objects: vec![returned_ref], token, origin: NODE, has_value: true };
    client.on_message(NODE, Message::Debug(Box::new(Debug::Agent(arm))));
    let is_refusal = |it: &Debug| matches!(it, Debug::Agent(AgentMessage::Armed { refusal: Some(_), .. }));
    assert!(matches!(&client.host.sent[..], [(NODE, Message::Debug(debug))] if is_refusal(debug)));
}

#[test]
fn an_arbiter_that_was_out_of_touch_hears_that_its_result_may_have_been_read() {
    let mut scene = Scene::new();
    let outcome = Outcome::Value(Value::plain(1).pickle(Vec::new(), false));
    let value = Resolved { outcome, arbiter: Some(MAKER) };
    scene.client.on_message(
        NODE,
        Message::Value { object: scene.returned_ref, value, transfer: Transfer::default() },
    );
    scene.client.on_peer_lost(MAKER);
    let is_claim = |debug: &Debug| matches!(debug, Debug::Agent(AgentMessage::Claim { .. }));
    assert!(matches!(&scene.client.host.sent[..], [(MAKER, Message::Debug(debug))] if is_claim(debug)));
}

#[test]
fn a_task_for_two_cpus_goes_to_a_member_while_one_is_idle() {
    let Scene { mut client, .. } = Scene::new();
    for index in 10..5000 {
        client.on_member(&Member {
            name: index.to_string(),
            peer: PeerId::node(index),
            slots: 2,
            ..the_node()
        });
    }
    super::cells::give_cell(&mut client, CLIENT.0, 10..=17);
    let mut mint = Mint::new(CLIENT, WorkerId(1));
    for milli_cpus in [2000].into_iter().chain([1000; 1000]) {
        let mut call = call(mint.task(1));
        call.options.milli_cpus = milli_cpus;
        client.on_worker(
            WorkerId::CLIENT,
            FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }),
        );
        client.settle();
    }
    let mut runs = client.host.sent.iter().filter(|(_, message)| matches!(message, Message::Run(_)));
    let (first, _) = runs.next().expect("the large task is placed");
    assert!(runs.any(|(node, _)| node == first));
}

#[test]
fn a_later_owner_that_runs_a_call_again_still_hears_of_a_result_that_it_only_borrows() {
    let mut scene = Scene::with_loans(2, 1);
    let results = [scene.returned_ref, scene.returned_ref.0.result(1)];
    scene.returned_ref = results[1];
    scene.get(false);
    for object in results {
        let value =
            Resolved { outcome: Outcome::Failed(Failure::Lost, "ref 1 is lost".into()), arbiter: None };
        scene.client.on_message(NODE, Message::Value { object, value, transfer: Transfer::default() });
    }
    assert!(matches!(scene.reply_by(Duration::ZERO), Some(Reply::Got(_))));
}

#[test]
fn a_client_takes_a_copy_of_a_ref_that_it_is_only_lent() {
    let mut scene = Scene::new();
    scene.get(false);
    let object = Mint::new(MAKER, WorkerId(1)).object();
    let value =
        Resolved { outcome: Outcome::Value(Value::plain(0).pickle(vec![object], false)), arbiter: None };
    let loans = vec![Loan { object, owner: MAKER, provenance: Provenance::Original }];
    let transfer = Transfer { loans, ..Transfer::default() };
    scene.client.on_message(NODE, Message::Value { object: scene.returned_ref, value, transfer });
    assert!(scene.client.host.sent.iter().any(|sent| matches!(sent, (MAKER, Message::Fetch(_)))));
}
