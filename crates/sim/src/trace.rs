//! Making a replay readable.

use std::time::Duration;

use hopstep_protocol::debug::{Command, Config, Debug, Notice};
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
            let marker = run.marker.as_ref().map(|it| (&it.place.0[..2], it.passive, it.step, it.adopt));
            format!("Run s{} {} attempt {attempt} {marker:x?} {:?}", script(call), call.task, run.loans)
        }
        Message::Debug(debug) => match &**debug {
            Debug::Notice(Notice::Paused(stop)) => format!("{:?}", stop.paused),
            Debug::Notice(notice) => format!("{notice:?}"),
            Debug::Command(Command::Configure(Config { version, offers, survivors, .. })) => {
                let offers = offers.iter().map(|(place, at)| (&place.0[..2], at.peer, at.ticket.0));
                let paused = survivors.iter().filter(|survivor| survivor.paused).count();
                format!("Configure {version}, {paused} paused, offers {:x?}", offers.collect::<Vec<_>>())
            }
            Debug::Command(command) => format!("{command:?}"),
            Debug::Agent(message) => format!("{message:?}"),
            Debug::Admin(admin) => format!("{admin:?}"),
        },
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
