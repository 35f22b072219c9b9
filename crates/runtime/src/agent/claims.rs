//! The marker on the return path: asking a result's arbiter before user code sees the result.

use hopstep_protocol::debug::{AgentMessage, Reason, StepError, StepId, Token};
use hopstep_protocol::peer::Resolved;
use hopstep_protocol::worker::Reply;
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, TaskId, Ticket};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::executor::AttemptState;
use crate::timers::Alarm;
use crate::{Host, Runtime};

const CLIENT_READ: &str = "the result's first reader is a client that is not under `hopstep debug`";

pub struct Claim {
    /// How many answers each arbiter owes.
    unanswered: FxHashMap<PeerId, u32>,
    tokens: Vec<Token>,
    reader: Reader,
}

#[derive(Clone, Copy)]
pub struct Claimant {
    pub peer: PeerId,
    pub claim: u64,
    pub is_for_store: bool,
}

enum Reader {
    Get {
        request: u64,
        outcomes: Vec<Outcome>,
    },
    Arguments(Ticket),
    /// The control group, which keeps it as part of a job's result.
    Store(JobId, ObjectId),
    /// A peer that takes this one for the arbiter, as it was until the value went to the store.
    Peer(Claimant, ObjectId),
    /// Anything here, unannounced, as the channel to the arbiter was lost.
    Unknown,
    /// An adopted task, which had the equal ref of a lost attempt.
    Adopted,
}

pub fn needs_claim(value: &Resolved) -> bool {
    value.arbiter.is_some()
}

impl<H: Host> Runtime<H> {
    #[cold]
    pub(crate) fn claim_for_request(
        &mut self,
        request: u64,
        arbiters: Vec<(ObjectId, PeerId)>,
        outcomes: Vec<Outcome>,
    ) {
        self.requests
            .entry(request)
            .and_modify(|request| request.debug.0.get_or_insert_default().claiming = true);
        self.timers.cancel(Alarm::Request(request));
        self.claim(arbiters, Reader::Get { request, outcomes });
    }

    /// For an attempt that is about to start. If this returns true, it is queued again later.
    #[cold]
    pub(crate) fn must_claim_arguments(&mut self, ticket: Ticket) -> bool {
        let Some(attempt) =
            self.attempts.get_mut(&ticket).filter(|it| it.deps.iter().flatten().any(needs_claim))
        else {
            return false;
        };
        let deps = attempt.spec.call.deps.iter().zip(attempt.deps.iter_mut().flatten());
        let arbiters = deps.filter_map(|(id, value)| Some((*id, value.arbiter.take()?))).collect();
        attempt.state = AttemptState::Preparing(1);
        self.claim(arbiters, Reader::Arguments(ticket));
        true
    }

    pub(crate) fn debugger_stored(&mut self, job: JobId, id: ObjectId, value: &Resolved) {
        if let Some(arbiter) = value.arbiter {
            self.claim(vec![(id, arbiter)], Reader::Store(job, id));
        }
    }

    /// An adopted task is the first reader of its arguments, and of the refs whose old values it has used.
    pub(super) fn take_adopted_reads(&mut self, task: TaskId, mut read: Vec<ObjectId>) {
        read.extend(self.owned.get(&task).iter().flat_map(|owned| &owned.spec.call.deps));
        let hand_out = |id| Some((id, self.objects.get_mut(&id)?.debug.hand_out(false)?));
        let arbiters = read.into_iter().filter_map(hand_out).collect();
        self.claim(arbiters, Reader::Adopted);
    }

    /// A read from the store asks nobody, so the arbiter must hear of it before a value is saved.
    pub(crate) fn is_claiming_for_store(&self, objects: &FxHashSet<ObjectId>) -> bool {
        self.agent
            .claims
            .values()
            .any(|claim| matches!(claim.reader, Reader::Store(_, id) if objects.contains(&id)))
    }

    fn claim(&mut self, arbiters: Vec<(ObjectId, PeerId)>, reader: Reader) {
        let claim = self.next_serial();
        let mut unanswered = FxHashMap::default();
        let is_for_store =
            matches!(reader, Reader::Store(..) | Reader::Peer(Claimant { is_for_store: true, .. }, _));
        for (object, arbiter) in arbiters {
            if !self.peers.is_gone(arbiter) {
                *unanswered.entry(arbiter).or_default() += 1;
                self.tell_agent(arbiter, AgentMessage::Claim { claim, object, is_for_store });
            }
        }
        self.agent.claims.insert(claim, Claim { unanswered, tokens: Vec::new(), reader });
        self.finish_claim(claim);
    }

    pub(super) fn arbitrate(&mut self, claimant: Claimant, id: ObjectId) {
        let object = self.objects.get(&id).filter(|object| object.outcome.is_some());
        let successor = object.and_then(|object| object.debug.arbiter()).filter(|it| *it != self.me);
        // This also ends a claim that would go round in a ring.
        let token = self.note_read(id);
        match successor.filter(|_| token.is_none()) {
            Some(successor) => self.claim(vec![(id, successor)], Reader::Peer(claimant, id)),
            None => self.answer_claim(claimant, id, token),
        }
    }

    fn answer_claim(&mut self, claimant: Claimant, id: ObjectId, token: Option<Token>) {
        let Claimant { peer: reader, claim, is_for_store } = claimant;
        if let Some(token) = token {
            self.unfollow(token.route.session, token.step);
            // Saving is not reading, and the copies that name this peer may yet be read.
            if let Some(object) = self.objects.get_mut(&id).filter(|_| is_for_store) {
                let watch = object.debug.watch_mut();
                (watch.read, watch.arbiter) = (false, Some(reader));
            }
            self.report_waiting(
                token,
                Some(reader),
                format!("the reader to stop on {}", self.peers.name_of(reader)),
            );
        }
        // Another peer hears of the token before any claim that is passed on to it. So must this one.
        if reader == self.me && is_for_store && token.is_some() {
            return self.take_claimed(reader, claim, id, token);
        }
        self.tell_agent(reader, AgentMessage::Claimed { claim, object: id, token });
    }

    /// Later reads here need no claim. Gives the token, if this is the arbiter and there is one.
    pub(super) fn note_read(&mut self, id: ObjectId) -> Option<Token> {
        let watch =
            self.objects.get_mut(&id).filter(|object| object.outcome.is_some())?.debug.watch.as_mut()?;
        (watch.read, watch.arbiter) = (true, None);
        watch.token.take()
    }

    pub(super) fn take_claimed(&mut self, arbiter: PeerId, key: u64, id: ObjectId, token: Option<Token>) {
        self.note_read(id);
        let Some(claim) = self.agent.claims.get_mut(&key) else { return };
        claim.tokens.extend(token);
        claim.unanswered.entry(arbiter).and_modify(|owed| *owed = owed.saturating_sub(1));
        self.finish_claim(key);
    }

    pub(super) fn claims_lost_peer(&mut self, peer: PeerId) {
        self.agent.stored.forget_arbiter(peer);
        let mut readable = Vec::new();
        for (id, object) in self.objects.iter_mut().filter(|(_, object)| object.debug.arbiter() == Some(peer))
        {
            readable.extend(object.outcome.is_some().then_some((*id, peer)));
            // Only the arbiter knew whether it had been read.
            (object.debug.watch_mut().arbiter, object.debug.handed_out) = (None, true);
        }
        let owed = self
            .agent
            .claims
            .iter_mut()
            .filter_map(|(key, claim)| claim.unanswered.remove(&peer).map(|_| *key));
        for key in owed.collect::<Vec<_>>() {
            self.finish_claim(key);
        }
        // If it lives, it must not take a later reader for the first.
        self.claim(readable, Reader::Unknown);
    }

    /// Those that have yet to answer a reader which the step is in, or has been given to.
    pub(super) fn arbiters_awaited_by(&self, step: StepId) -> impl Iterator<Item = PeerId> + '_ {
        let holds_it_up = move |claim: &&Claim| {
            let state = self.attempt_of(&claim.reader).and_then(|ticket| self.attempt_state(ticket));
            claim.tokens.iter().any(|token| token.step == step)
                || state.is_some_and(|it| it.step == Some(step))
        };
        let arbiters = self.agent.claims.values().filter(holds_it_up).flat_map(|claim| &claim.unanswered);
        arbiters.filter(|(_, owed)| **owed > 0).map(|(arbiter, _)| *arbiter)
    }

    fn attempt_of(&self, reader: &Reader) -> Option<Ticket> {
        match reader {
            Reader::Get { request, .. } => self.requests.get(request).map(|request| request.by),
            Reader::Arguments(ticket) => Some(*ticket),
            Reader::Store(..) | Reader::Peer(..) | Reader::Unknown | Reader::Adopted => None,
        }
    }

    fn finish_claim(&mut self, key: u64) {
        if self.agent.claims.get(&key).is_some_and(|claim| claim.unanswered.values().any(|owed| *owed > 0)) {
            return;
        }
        let Some(Claim { tokens, reader, .. }) = self.agent.claims.remove(&key) else { return };
        if let Reader::Peer(claimant, id) = reader {
            return self.answer_claim(claimant, id, tokens.first().copied());
        }
        let ticket = self.attempt_of(&reader);
        let mut landing = None;
        for token in tokens {
            let refusal = match reader {
                Reader::Store(job, id) => {
                    self.follow_stored(job, id, token);
                    continue;
                }
                Reader::Unknown => Some("the result may have been read, on a machine that was out of touch"),
                Reader::Adopted => {
                    Some("the result's first reader is an adopted task, which had its value already")
                }
                _ if landing.is_some() => {
                    Some("the result has been read, by a task that stopped for another step")
                }
                _ => self.prepare_reader(ticket, token).err(),
            };
            match refusal {
                Some(why) => self.fail_step(token, StepError::TaskFinished, why),
                None => landing = Some(token.step),
            }
        }
        match (reader, landing) {
            (Reader::Get { request, outcomes }, Some(step)) => {
                self.reply(request, Reply::Landed(outcomes, step))
            }
            (Reader::Get { request, outcomes }, None) => self.reply(request, Reply::Got(outcomes)),
            (Reader::Arguments(ticket), _) => self.start_reader(ticket, landing),
            (Reader::Store(_, id), _) => self.advance_seals_with(id),
            (Reader::Peer(..) | Reader::Unknown | Reader::Adopted, _) => {}
        }
    }

    fn prepare_reader(
        &mut self,
        ticket: Option<Ticket>,
        Token { route, step }: Token,
    ) -> Result<(), &'static str> {
        let ticket =
            ticket.filter(|ticket| self.is_working(*ticket)).ok_or("the result's first reader has ended")?;
        if ticket == Ticket::CLIENT && self.traced_worker(route.session, ticket).is_none() {
            return Err(CLIENT_READ);
        }
        if !self.take_attempt(ticket, route) {
            return Err("the result has been read, by a task that another session has");
        }
        self.await_landing(ticket, Token { route, step });
        if let Some(who) = self.who(ticket).filter(|_| self.attempts[&ticket].debug.is_paused()) {
            let what = format!("the reader, {} (task {}), to be resumed", who.function, who.task);
            self.report_waiting(Token { route, step }, None, what);
        }
        Ok(())
    }

    fn start_reader(&mut self, ticket: Ticket, landing: Option<StepId>) {
        if landing.is_some() {
            self.change_attempt(ticket, |state| state.entry = Some((landing, Reason::Follow)));
        }
        match self.attempts.get(&ticket).map(|attempt| attempt.state) {
            Some(AttemptState::Preparing(1)) => self.enqueue(ticket, true),
            _ => self.prerequisite_ready(ticket),
        }
    }
}
