//! Whose tasks were on a node as it fell silent. An eviction does not end them, so a cancel cannot say that it has.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::survey::Answer;
use hopstep_protocol::{JobId, Member, PeerId};

use crate::{Host, Runtime};

#[derive(Default)]
pub struct Unheard(BTreeMap<PeerId, BTreeSet<JobId>>);

pub fn note_silence(rt: &mut Runtime<impl Host>, node: PeerId, is_silent: bool) {
    if !is_silent {
        rt.surveys.unheard.0.remove(&node);
        return;
    }
    let there = rt.owner.values().filter(|owned| owned.peer() == Some(node));
    rt.surveys.unheard.0.entry(node).or_default().extend(there.map(|owned| owned.spec.job));
}

/// Comes before its tasks are tried elsewhere. A name's next life has mostly ended the last one's tasks.
pub fn note_fate(rt: &mut Runtime<impl Host>, member: &Member) {
    if member.up {
        rt.surveys.unheard.0.retain(|life, _| *life == member.peer || rt.peers.name_of(*life) != member.name);
    } else {
        note_silence(rt, member.peer, member.may_run_on);
    }
}

/// Nobody says who its last owner was, and that node mostly ran it too.
pub fn note_inherited(rt: &mut Runtime<impl Host>, job: JobId) {
    for life in lately_evicted(rt) {
        rt.surveys.unheard.0.entry(life).and_modify(|jobs| _ = jobs.insert(job));
    }
}

/// A node that joins cannot tell how old an eviction is. It leaves that to older nodes, unless none is left.
fn lately_evicted(rt: &Runtime<impl Host>) -> BTreeSet<PeerId> {
    let mut lost = rt.peers.lately_lost(rt.now).peekable();
    let oldest = || rt.peers.live.iter().min_by_key(|(_, node)| node.number).map(|(peer, _)| *peer);
    let is_oldest = lost.peek().is_some() && oldest() == Some(rt.me);
    lost.filter(|it| it.was_witnessed || is_oldest).map(|it| it.life).collect()
}

/// One that was lately evicted counts for any job, as those who knew what it had may be lost too.
pub(super) fn may_run_on(rt: &Runtime<impl Host>, jobs: &[JobId]) -> Answer {
    let recent = lately_evicted(rt);
    let lost = rt.surveys.unheard.0.iter().filter(|(life, there)| {
        rt.peers.is_gone(**life) && (recent.contains(life) || jobs.iter().any(|job| there.contains(job)))
    });
    Answer::Nodes(lost.map(|(life, _)| rt.peers.name_of(*life).into()).collect())
}
