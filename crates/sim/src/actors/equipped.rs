//! The same world, with tasks that need a scarce resource, and with faults after the session's end too.
//!
//! One rule judges every wait: at rest, a marked result that is pending is held, and no unmarked one is pending.

use hopstep_protocol::actors::Resources;

use super::*;

pub(super) fn resources_of(node: PeerId) -> Resources {
    if [NODES[0], GATEWAY].contains(&node) { crane() } else { Resources::new() }
}

fn crane() -> Resources {
    [("crane".into(), 1000)].into()
}

impl World {
    /// It reads no ref, so it cannot wait for another that needs its crane.
    fn launch_lift(&mut self, me: PeerId) -> ObjectId {
        let client = self.clients.get_mut(&me).expect("it is a client");
        let mut call = call(client.mint.task(1));
        let result = call.task.result(0);
        client.refs.push(result);
        call.options.max_retries = 3;
        call.options.change_process(|process| process.resources = crane());
        self.rules.things.note_launch(&call, me, None, 0, 0);
        let marking = Some(SessionRoute { session: SESSION, via: GATEWAY });
        let debug = (me == CLIENTS[0]).then(|| LaunchDebug { marking, ..LaunchDebug::default() }.into());
        self.says(me, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug }));
        result
    }

    fn check_lifts(&mut self, lifts: &[(PeerId, ObjectId)], is_session_over: bool) {
        self.check_calls(is_session_over);
        for (client, id) in lifts {
            let Some(is_held) = hopstep_agent::is_result_held(&self.peers[client], *id) else { continue };
            assert!(!is_session_over, "every task ends, but {id:?} has not");
            assert!(
                *client == CLIENTS[0],
                "production never waits for an engineer's resource, but {id:?} does"
            );
            assert!(is_held, "the timeouts on a task behind a paused holder stand still, but not on {id:?}");
            self.rules.count("held lifts");
        }
    }

    fn run_with_cranes(mut self, has_production: bool) -> Counts {
        let mut lifts = Vec::new();
        for _ in 0..self.rng.random_range(8..48) {
            if self.rng.random_bool(0.4) {
                let client = CLIENTS[usize::from(has_production && self.rng.random_bool(0.3))];
                lifts.push((client, self.launch_lift(client)));
            } else {
                self.act();
            }
            (0..self.rng.random_range(0..40)).all(|_| self.step());
        }
        self.check_lifts(&lifts, false);
        NODES.into_iter().chain(CLIENTS).for_each(|peer| self.command(peer, Command::End));
        (0..self.rng.random_range(0..40)).all(|_| self.step());
        self.strike();
        self.check_lifts(&lifts, true);
        self.rules.counts
    }
}

#[test]
fn whatever_waits_for_a_paused_holder_is_held_or_releases_it() {
    let mut counts = Counts::new();
    for seed in std::env::var("SEED").map_or(0..1000, |it| it.parse().map_or(0..0, |it| it..it + 1)) {
        println!("seed {seed}");
        let world = World::new(seed, std::env::var("SEED").is_ok());
        world
            .run_with_cranes(seed % 2 == 0)
            .into_iter()
            .for_each(|(what, n)| *counts.entry(what).or_default() += n);
    }
    for what in ["held lifts", "held calls", "releases"] {
        assert!(counts.get(what) > Some(&50), "too few {what} for the rule to have been tried: {counts:?}");
    }
}
