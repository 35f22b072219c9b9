//! Only a saved job's owner knows who waits for it. If a hold may not have got there, every node is told instead.

use std::time::Duration;

use hopstep_protocol::debug::AgentMessage;
use hopstep_protocol::{GuestKind, JobId, PeerId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::survey;

use crate::Alarm;
use crate::credit::saved_job_of;
use crate::runtime::Host;
use crate::send::{cancel_alarm, set_alarm, tell_agent};

/// By then a silent owner has answered, or the job has another.
const REMEMBERED: Duration = Duration::from_secs(30);

/// The stop is about to be shown with no answer to its probe.
pub(crate) fn announce(rt: &mut Runtime<impl Host>, stop: u64) {
    let attempt = rt.agent.unshown.get(&stop).and_then(|paused| rt.executor.get(&paused.stop.ticket));
    let Some((job, spec)) = attempt.and_then(|it| Some((saved_job_of(&it.spec)?, &it.spec))) else { return };
    let (user, nodes) = (spec.call.options.tenant.user.to_string(), rt.peers.live.keys().copied().collect());
    tell(rt, nodes, job, &user);
}

fn tell(rt: &mut Runtime<impl Host>, mut peers: Vec<PeerId>, job: JobId, user: &str) {
    peers.sort_unstable();
    peers
        .into_iter()
        .for_each(|peer| tell_agent(rt, peer, AgentMessage::HeldUnheard { job, user: user.into() }));
}

/// The result is held until the job's owner, or its next, says otherwise.
pub(crate) fn take_held(rt: &mut Runtime<impl Host>, from: PeerId, job: JobId, user: String) {
    if from.is_guest() {
        return;
    }
    rt.agent.unheard.insert(job, user);
    cancel_alarm(rt, Alarm::Unheard(job));
    set_alarm(rt, Alarm::Unheard(job), REMEMBERED);
    tell_guests(rt, job, |_| true);
    if let Some(asked) = rt.saved.asked_for(job) {
        super::on_watching_job(rt, job, asked);
    }
}

/// Whoever asks where the job is may have connected since.
#[inline]
pub(crate) fn on_job_status(rt: &mut Runtime<impl Host>, job: JobId) {
    if rt.agent.unheard.contains_key(&job) {
        let finders: Vec<_> = rt.saved.finders(job).collect();
        tell_guests(rt, job, |guest| finders.contains(&guest));
    }
}

fn tell_guests(rt: &mut Runtime<impl Host>, job: JobId, is_wanted: impl Fn(PeerId) -> bool) {
    let (user, mut guests) = (rt.agent.unheard[&job].clone(), rt.host.guests());
    guests.retain(|it| {
        it.kind == GuestKind::Client && is_wanted(it.peer) && survey::permits(&it.identity, &user)
    });
    tell(rt, guests.iter().map(|it| it.peer).collect(), job, &user);
}
