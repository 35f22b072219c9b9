//! The work that has begun below a retry, for judging stops whose ancestors nobody has confirmed.
//!
//! An attach finds a parentless task by a sweep, and cannot learn whether an attempt above it has been replaced.
//!
//! Invariant: of such a stop and a launch that may repeat it, the second to come gives way. A launch waits
//! (`relatives`), and a stop is not shown (here). A node that has not answered the sweep may have any such launch.

use std::sync::Arc;

use hopstep_protocol::debug::{AttemptAt, Rival, Who};
use hopstep_protocol::{JobId, PeerId};

use crate::engine::Engine;
use crate::engine::recent::Recent;
use crate::limits::MAX_RIVALS;
use crate::{Error, Stop};

pub(crate) type ErrorKind = fn(String) -> Error;

#[derive(Default)]
pub(crate) struct Rivals(Recent<Rival, MAX_RIVALS>);

/// The first in order of those that are like it.
fn rival(job: JobId, who: &Who) -> Rival {
    let Who { depth, callers, ref function, .. } = *who;
    let (retry_above, retries, retry) = Default::default();
    Rival { job, depth, function: function.clone(), callers, retry_above, retries, retry }
}

impl Rivals {
    pub fn note_found(&mut self, rival: Rival) {
        self.0.insert(rival);
    }

    /// The last of the chain has been let run.
    pub fn note_launch(&mut self, job: JobId, chain: &[Who]) {
        if let Some((own, above)) =
            chain.split_last().filter(|(own, _)| own.attempt > 1 || own.retry_above.is_some())
        {
            let is_known = |at: AttemptAt| above.iter().any(|who| who.at == at);
            let is_whole = chain.iter().filter_map(|who| who.retry_above).all(is_known);
            let retries = above.iter().filter(|who| is_whole && who.attempt > 1);
            let retries = retries.map(|who| (who.at, who.task, who.depth)).collect();
            self.0.insert(Rival { retry_above: own.retry_above, retries, ..rival(job, own) });
        }
    }

    fn has_any_above(&self, job: JobId, depth: u32) -> bool {
        let least = Rival {
            job,
            depth: 0,
            function: String::new(),
            callers: 0,
            retry_above: None,
            retries: Vec::new(),
            retry: None,
        };
        self.0.all().range(least..).next().is_some_and(|it| it.job == job && it.depth < depth)
    }

    /// A copy is a later attempt of the stop's task, or is below another attempt of a task that launched it.
    fn may_repeat(&self, stop: &Stop, chain: &[&Who]) -> bool {
        let (job, descent, Some(who)) = (stop.job, stop.raw.descent(), chain.last()) else { return false };
        let mut alike = self.0.all().range(rival(job, who)..).take_while(|it| {
            (it.job, it.depth, &it.function, it.callers) == (job, who.depth, &who.function, who.callers)
        });
        alike.any(|it| {
            it.retry.is_some_and(|(task, attempt)| task == who.task && attempt > who.attempt)
                || it.retry_above.is_some()
                    && it.retry_above != who.retry_above
                    && descent.may_be_replaced_by(&it.retries)
        })
    }
}

/// Whether an attach has failed to come down to these attempts from the top of their job.
pub(crate) fn is_unconfirmed(chain: &[&Who]) -> bool {
    chain.first().is_some_and(|top| top.depth > 0) || chain.iter().any(|who| who.fingerprint.is_parentless)
}

impl Engine {
    /// Whether only a node's silence speaks against the stop, so that its answer or its eviction would settle it.
    pub(crate) fn is_doubted(&self, stop: &Stop) -> bool {
        let chain = self.retries.fates.chain(stop.chain());
        is_unconfirmed(&chain)
            && !self.retries.rivals.may_repeat(stop, &chain)
            && self.silent_beside(stop).is_some_and(|peer| !peer.is_guest())
    }

    /// A peer that has not answered an attach, and may have a part of the job that launches without asking.
    ///
    /// Work that has been shown was swept for then. A later attach that meets silence takes nothing from that.
    fn silent_beside(&self, stop: &Stop) -> Option<PeerId> {
        let silent = self.gap_in(stop.job).or(self.unswept_node(stop.job))?;
        let is_known_alone = |shown: &Arc<Stop>| {
            stop.chain().any(|who| who.at == shown.at())
                && is_unconfirmed(&self.retries.fates.chain(shown.chain()))
        };
        (!self.shown_lately().any(is_known_alone)).then_some(silent)
    }

    /// Only an attach that has failed has marked it, so the rest of its job is retried without asking.
    fn is_unasked_for(&self, stop: &Stop) -> bool {
        self.sweeps.refused.contains(&stop.job)
            && !self.attached.contains(&stop.job)
            && stop.step.is_none()
            && !self.matches.has(stop.at())
    }

    /// Why the stop must not be shown, if a retry may be running the same call, and the error for its step.
    pub(crate) fn rival_of(&self, stop: &Stop) -> Option<(ErrorKind, String)> {
        let (chain, job) = (self.retries.fates.chain(stop.chain()), stop.job);
        let is_retried = || self.retries.rivals.has_any_above(job, stop.raw.who.depth);
        let (error, what): (ErrorKind, _) = if !is_unconfirmed(&chain) {
            return None;
        } else if self.retries.rivals.may_repeat(stop, &chain) {
            (Error::TaskFinished, "a retry may have made the same call".into())
        } else if let Some(peer) = self.silent_beside(stop) {
            (
                Error::MachineLost,
                format!("{} does not answer, and may have a retry of it", self.peers.title(peer)),
            )
        } else if self.sweeps.ownerless.contains(&job) {
            (
                Error::TaskFinished,
                "the rest of its job has no owner to attach through, and may retry it".into(),
            )
        } else if self.is_shared(job) && is_retried() || self.is_unasked_for(stop) {
            (Error::TaskFinished, "another session has part of its job, and may have a retry of it".into())
        } else {
            return None;
        };
        Some((error, format!("{stop} has outlived a task that launched it, and {what}")))
    }
}
