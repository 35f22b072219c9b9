//! Stops that a launch may stand for, though they are not in the table of orphans and so cannot be adopted.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::TaskId;
use hopstep_protocol::debug::{Fate, Question, Who};

use crate::Stop;
use crate::engine::Engine;
use crate::engine::adoption::retries::Retries;
use crate::engine::adoption::rivals::is_unconfirmed;

impl Engine {
    /// Gives the stop, and when the wait ends if that has resumed.
    pub(crate) fn paused_relative(&self, question: &Question) -> Option<(Arc<Stop>, Option<Duration>)> {
        let strangers = self.retries.siblings.strangers_to(question);
        let mut stops =
            self.stops_in_play().filter(|(stop, _)| stop.job != question.job || !strangers.has(stop));
        let (stop, until) = stops.find(|(stop, _)| {
            let mut ancestors = question.chain.iter().chain(question.submitters.iter().flatten());
            if ancestors.any(|who| who.at == stop.at()) {
                false
            } else if self.may_repeat_through_actor(stop, question) {
                true
            } else if stop.job == question.job {
                self.may_repeat(stop, question)
            } else {
                self.may_be_in_twin_job(stop, question)
            }
        })?;
        Some((stop.clone(), until))
    }

    /// For a launch by work that an attempt left running when it raised. Gives the same as `paused_relative`.
    ///
    /// A task that has resumed, or that is above a stop, may soon stop, so its copy does not start then either.
    pub(crate) fn paused_successor(&self, question: &Question) -> Option<(Arc<Stop>, Option<Duration>)> {
        let (Retries { fates, siblings, .. }, own) = (&self.retries, question.chain.last()?);
        let new = fates.chain(&question.chain);
        let (stop, until) = self.stops_in_play().find(|(stop, _)| {
            let old = fates.chain(stop.chain());
            let alike = old.iter().position(|who| (who.depth, &who.function) == (own.depth, &own.function));
            // Either side may have got further, and so know the other's call as a sibling of its own.
            let are_apart =
                |at: usize| siblings.are_apart(&old[..=at], &new) || siblings.are_apart(&new, &old[..=at]);
            stop.job == question.job && alike.is_some_and(|at| !are_apart(at))
        })?;
        Some((stop.clone(), until))
    }

    /// For the same launches: whether this may be the call of an adopted attempt, which can stop again at any time.
    ///
    /// The adoption has ended the attempts that were above the call, and this is what their owners' retries come to.
    pub(crate) fn repeats_adopted(&self, question: &Question) -> bool {
        let Retries { fates, siblings, orphans, .. } = &self.retries;
        let own = fates.chain(&question.chain);
        orphans.adopted.iter().filter_map(|at| fates.adopter_of(*at)).any(|adopter| {
            siblings
                .counterpart(&own, &adopter, fates)
                .is_some_and(|it| own.last().is_some_and(|last| last.task == it.task))
                && !siblings.are_apart(&adopter, &own)
        })
    }

    /// The same, for an orphan of another attempt that is still running, and so may yet be adopted.
    pub(crate) fn repeats_orphan(&self, question: &Question) -> bool {
        let Retries { fates, siblings, orphans, .. } = &self.retries;
        let own = fates.chain(&question.chain);
        let mut running = orphans.all.iter().filter(|(_, it)| it.is_running && it.stop.job == question.job);
        running.any(|(at, orphan)| {
            let other = orphan.chain(*at, fates);
            let is_alike = |(a, b): (&&Who, &&Who)| (a.depth, &a.function) == (b.depth, &b.function);
            own.last().zip(other.last()).is_some_and(is_alike)
                && (fates.is_retry_of(&other, &own) || fates.is_retry_of(&own, &other))
                && !(siblings.are_apart(&other, &own) || siblings.are_apart(&own, &other))
        })
    }

    /// The launch cannot adopt the stop's task, as one of them is replaced work or has ancestors that nobody knows.
    fn may_repeat(&self, stop: &Stop, question: &Question) -> bool {
        let (fates, own) = (&self.retries.fates, &stop.raw.who);
        let is_alike = |new: &Who| (own.depth, &own.function) == (new.depth, &new.function);
        let Some(launch) = question.chain.last().filter(|it| is_alike(it)) else { return false };
        let (old, new) = (fates.chain(stop.chain()), fates.chain(&question.chain));
        let is_later = fates.is_retry_of(&old, &new);
        if is_later || fates.is_retry_of(&new, &old) {
            let is_candidate = is_later && self.retries.orphans.all.contains_key(&stop.at());
            let is_in_hand = self.stops_in_hand().any(|it| it.key == stop.key);
            // A `follow` outlasts the attempt that it began in, and may be waiting for this very retry.
            let has_ended =
                fates.of(own) == Some(Fate::Raised) && self.stops.held().all(|it| it.key != stop.key);
            return is_in_hand && !has_ended && !is_candidate && !self.retries.siblings.are_apart(&old, &new);
        }
        // Of two copies, the later is below a retry, and nothing can have confirmed the earlier.
        // An adopted task was launched below none, and only its present ancestors say so.
        let is_below_retry = |chain: &[&Who], who: &Who| {
            who.retry_above.is_some() || chain.iter().any(|it| it.depth < who.depth && it.attempt > 1)
        };
        own.task != launch.task
            && own.retry_above != launch.retry_above
            && (is_unconfirmed(&old) && is_below_retry(&new, launch)
                || is_unconfirmed(&new) && is_below_retry(&old, own))
    }

    /// Actors have launched both, and the launch is for a later attempt of a task or a call that the stop was for.
    fn may_repeat_through_actor(&self, stop: &Stop, question: &Question) -> bool {
        let (old, Some(new)) = (&stop.raw.who, question.chain.last()) else { return false };
        let is_retried = |&(task, attempt): &(TaskId, u32)| {
            question.chain.iter().flat_map(Who::served).any(|new| new.0 == task && new.1 > attempt)
        };
        old.function == new.function
            && stop.chain().flat_map(Who::served).any(is_retried)
            && !self.retries.siblings.repeats_sibling(stop.raw.lineage.last().map(|it| &it.who), old, new)
    }

    /// The stop is in a saved job that an earlier attempt submitted, and the launch's job may be that one over again.
    fn may_be_in_twin_job(&self, stop: &Stop, question: &Question) -> bool {
        let (fates, submitters) = (&self.retries.fates, &stop.raw.submitters);
        let (Some(submitter), Some(top), Some(own)) =
            (question.submitters.last(), question.chain.first(), question.chain.last())
        else {
            return false;
        };
        if own.depth > 0 && stop.chain().all(|who| (who.depth, &who.function) != (own.depth, &own.function)) {
            return false;
        }
        let submitter = fates.chain(submitter);
        let is_alike = |old_top: &Who| old_top.task != top.task && old_top.function == top.function;
        let tops = submitters.iter().skip(1).filter_map(|chain| chain.first()).chain(stop.chain().next());
        submitters.iter().zip(tops).any(|(old, old_top)| {
            let old = fates.chain(old);
            is_alike(old_top)
                && fates.is_retry_of(&old, &submitter)
                && !self.retries.siblings.are_apart(&old, &submitter)
                && !self.retries.siblings.repeats_sibling(old.last().copied(), old_top, top)
        })
    }

    /// Only the attempt was taken by a catch or a step. Its owner's marker is passive, so whatever replaces it has to be named.
    pub(crate) fn stands_for_caught(&self, chain: &[Who]) -> bool {
        let (fates, Some(own)) = (&self.retries.fates, chain.last()) else { return false };
        let new = fates.chain(chain);
        self.retries.taken.iter().map(|stop| fates.chain(stop.chain())).any(|old| {
            let is_alike = |it: &Who| {
                let is_same_call = self.retries.siblings.is_in_place(&old, &new)
                    || it.fingerprint.digest == own.fingerprint.digest
                        && !self.retries.siblings.are_apart(&old, &new);
                (it.depth, &it.function) == (own.depth, &own.function) && is_same_call
            };
            old.last().is_some_and(|it| is_alike(it)) && fates.is_retry_of(&old, &new)
        })
    }
}
