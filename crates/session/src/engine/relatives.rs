//! Stops that a launch may stand for, though they are not in the table of orphans and so cannot be adopted.

use std::sync::Arc;

use hopstep_protocol::debug::{Question, Who};

use super::Engine;
use super::twins::{self, Likeness};
use crate::Stop;

impl Engine {
    pub(super) fn paused_relative(&self, question: &Question) -> Option<Arc<Stop>> {
        self.paused_twin_job(question).or_else(|| self.paused_stray(question))
    }

    /// A stop whose ancestors ended before an attach, so that any retry in its job may have replaced one of them.
    fn paused_stray(&self, question: &Question) -> Option<Arc<Stop>> {
        let new = question.chain.last()?;
        let is_stray = |stop: &&Arc<Stop>| {
            let old = &stop.raw.who;
            (stop.job, old.depth, &old.function) == (question.job, new.depth, &new.function)
                && old.task != new.task
                && !self.retries.orphans.all.contains_key(&old.at)
                && self.retries.fates.chain(stop.chain()).len() <= old.depth as usize
        };
        self.stops_in_hand().find(is_stray).cloned()
    }

    /// A stop in a saved job that an earlier attempt submitted, if the launch's job may be that one over again.
    fn paused_twin_job(&self, question: &Question) -> Option<Arc<Stop>> {
        let fates = &self.retries.fates;
        let submitter = fates.chain(question.submitters.last()?);
        let (top, own) = question.chain.first().zip(question.chain.last())?;
        let is_alike = |old_top: &Who| old_top.task != top.task && old_top.function == top.function;
        let is_twin = |old: &Vec<Who>, old_top: &Who| {
            let old = fates.chain(old);
            is_alike(old_top)
                && fates.is_retry_of(&old, &submitter)
                && twins::likeness(&old, &submitter).min(twins::likeness_of_calls(old_top, top))
                    > Likeness::Sibling
        };
        let has_twin = |stop: &&Arc<Stop>| {
            let submitters = &stop.raw.submitters;
            let tops = submitters.iter().skip(1).filter_map(|chain| chain.first()).chain(stop.chain().next());
            // Nothing says who submitted a job before an attach.
            let may_be_anyones =
                submitters.is_empty() && stop.job.client().is_none() && self.attached.contains(&stop.job);
            submitters.iter().zip(tops).any(|(old, old_top)| is_twin(old, old_top))
                || may_be_anyones
                    && submitter.iter().any(|who| who.attempt > 1)
                    && stop.chain().next().is_some_and(is_alike)
        };
        let is_at_or_above = |stop: &&Arc<Stop>| {
            own.depth == 0 || stop.chain().any(|who| (who.depth, &who.function) == (own.depth, &own.function))
        };
        self.stops_in_hand()
            .filter(|stop| stop.job != question.job)
            .filter(is_at_or_above)
            .find(has_twin)
            .cloned()
    }

    /// Only the attempt was taken by a catch or a step. Its owner's marker is passive, so whatever replaces it has to be named.
    pub(super) fn stands_for_caught(&self, chain: &[Who]) -> bool {
        let (fates, Some(own)) = (&self.retries.fates, chain.last()) else { return false };
        let new = fates.chain(chain);
        self.retries.taken.iter().map(|stop| fates.chain(stop.chain())).any(|old| {
            let is_alike = |it: &Who| {
                let is_same_call =
                    twins::is_in_place(&old, &new) || it.fingerprint.digest == own.fingerprint.digest;
                (it.depth, &it.function) == (own.depth, &own.function) && is_same_call
            };
            old.last().is_some_and(|it| is_alike(it)) && fates.is_retry_of(&old, &new)
        })
    }
}
