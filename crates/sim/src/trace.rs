//! Making a replay readable.

use std::time::Duration;

use hopstep_protocol::debug::{Command, Config, Debug, LaunchNotice, Notice};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, ToWorker};

use crate::value::Value;

const WIDTH: usize = 900;

/// Ids lose their zeros: `a1` is a client, `e1` a session, and `32` the second life of node `n3`.
pub fn print(now: Duration, line: &str) {
    let line = line.replace("00000000000000", "").replace("80000000000000", "");
    println!("{:>11.6} {}", now.as_secs_f64(), line.chars().take(WIDTH).collect::<String>());
}

pub fn message(message: &Message) -> String {
    match message {
        Message::Run(run) => {
            let (call, attempt) = (&run.spec.call, run.attempt);
            let marker = run.marker.as_ref().map(|it| (it.passive, it.step));
            format!("Run s{} {} attempt {attempt} {marker:x?} {:?}", script(call), call.task, run.loans)
        }
        Message::Debug(debug) => match &**debug {
            Debug::Notice(Notice::Paused(stop)) => {
                let chain = stop
                    .lineage
                    .iter()
                    .map(|hop| &hop.who)
                    .chain([&stop.who])
                    .map(|who| (who.depth, who.task, who.attempt));
                format!("Stopped {:?} {:?}", chain.collect::<Vec<_>>(), stop.paused)
            }
            Debug::Notice(Notice::Launch(notice)) => launch_notice(notice),
            Debug::Notice(notice) => format!("{notice:?}"),
            Debug::Command(Command::Configure(Config { version, replaying, above_stops, sole, .. })) => {
                format!("Configure {version}, replaying {replaying:?}, above {above_stops:?}, sole {sole:?}")
            }
            Debug::Command(command) => format!("{command:?}"),
            Debug::Agent(message) => format!("{message:?}"),
            Debug::Admin(admin) => format!("{admin:?}"),
        },
        other => format!("{other:?}"),
    }
}

fn launch_notice(notice: &LaunchNotice) -> String {
    let key = |key: &hopstep_protocol::debug::CallKey| {
        let known = key.values.iter().map(|(id, it)| (id, *it != hopstep_protocol::debug::RefValue::Unknown));
        format!("{:x?} {:?} {:?}", &key.digest[..2], key.refs, known.collect::<Vec<_>>())
    };
    let chain = |question: &hopstep_protocol::debug::Question| {
        let chain = question.chain.iter().map(|who| (who.task, who.attempt, &who.fingerprint));
        format!("{:?}", chain.rev().collect::<Vec<_>>())
    };
    match notice {
        LaunchNotice::Asks(question) => format!("Asks {}", chain(question)),
        LaunchNotice::MayBeCopy(ticket, question, _) => format!("MayBeCopy {ticket:?} {}", chain(question)),
        LaunchNotice::LaunchKey(task, it) => format!("LaunchKey {task} {}", key(it)),
        LaunchNotice::OrphanKey { ticket, version, key: it, is_running } => {
            format!("OrphanKey {ticket:?} {version} {} running: {is_running}", key(it))
        }
        other => format!("{other:?}"),
    }
}

pub fn to_worker(message: &ToWorker) -> String {
    match message {
        ToWorker::Run(offer) => {
            let call = &offer.spec.call;
            format!("Offer s{} {} {:?} {:?}", script(call), call.task, offer.ticket, offer.debug)
        }
        ToWorker::Setup { .. } | ToWorker::Functions(_) => "(code)".into(),
        other => format!("{other:?}"),
    }
}

pub fn from_worker(message: &FromWorker) -> String {
    match message {
        FromWorker::Launch(launch) | FromWorker::Submit { launch, .. } => {
            let (call, held) = (&launch.call, launch.debug.as_ref().is_some_and(|debug| debug.held));
            let refs: Vec<_> = call.refs().collect();
            format!("Launch s{} {} by {:?} {refs:?} held: {held}", script(call), call.task, launch.by)
        }
        other => format!("{other:?}"),
    }
}

fn script(call: &hopstep_protocol::Call) -> usize {
    Value::of(&call.args).number
}
