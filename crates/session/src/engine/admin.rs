//! Sessions as others see them, and how one ends.

use std::collections::BTreeSet;

use hopstep_protocol::debug::{Admin, Command, Debug};
use hopstep_protocol::peer::Message;
use hopstep_protocol::timing::ACK_WITHIN;
use hopstep_protocol::{Guest, GuestKind, Identity, PeerId, Role};

use crate::engine::Engine;
use crate::engine::peer_waits::{Expect, Gathered, Heard};
use crate::limits::DETACH_WITHIN;
use crate::{CallId, Error, EventKind, Reply, Result, SessionInfo, TaskInfo, Update};

impl Engine {
    /// Resumes everything. `Update::Closed` follows, and nothing after it matters.
    pub fn detach(&mut self) {
        self.end("the session has detached".into(), None);
    }

    pub(crate) fn end(&mut self, why: String, releaser: Option<PeerId>) {
        if self.ending.is_some() {
            return;
        }
        self.ending = Some(why.clone());
        self.vouching.note_end(self.now);
        self.catches.clear();
        self.matches = Default::default();
        let mut peers = &self.peers.subscribers | &self.catches.holders;
        peers.extend(self.stops.peers());
        // Unfinished waits, such as an attach, may be about to make a peer a subscriber.
        let mut others: BTreeSet<_> =
            self.peer_waits.drain(..).flat_map(|peer_wait| peer_wait.waiting).collect();
        others.remove(&self.me);
        for &peer in peers.union(&others) {
            self.command(peer, Command::End);
        }
        self.steps.clear();
        self.waiters = Default::default();
        self.stops = Default::default();
        self.gather(peers, Expect::Ended, DETACH_WITHIN, move |engine, _| {
            if let Some(releaser) = releaser {
                engine.describe_self(releaser);
            }
            engine.update(Update::Closed(why));
        });
    }

    pub(crate) fn on_admin(&mut self, from: PeerId, sender: Option<&Identity>, admin: Admin) {
        match admin {
            Admin::Record(_) => {}
            Admin::Describe => self.describe_self(from),
            Admin::Description { .. } => self.hear(from, Heard::Admin(admin)),
            Admin::Release => {
                if let Some(operator) = sender.filter(|sender| sender.role >= Role::Operator) {
                    let why = format!("the session was released by {}", operator.user);
                    self.event(EventKind::Released, None, None, why.clone());
                    self.end(why, Some(from));
                }
            }
        }
    }

    fn describe_self(&mut self, to: PeerId) {
        let description = self.description();
        self.admin(to, description);
    }

    fn description(&self) -> Admin {
        let mut jobs = self.attached.clone();
        jobs.extend(self.stops.held().map(|stop| stop.job));
        let paused = self.stops.held().map(|stop| stop.raw.who.clone()).collect();
        Admin::Description { who: self.identity.clone(), jobs: jobs.into_iter().collect(), paused }
    }

    /// Puts a line in the log of the node that this session connects through.
    pub(crate) fn record(&mut self, what: String) {
        self.admin(self.peers.gateway, Admin::Record(what));
    }

    fn admin(&mut self, to: PeerId, admin: Admin) {
        self.send(to, Message::Debug(Box::new(Debug::Admin(admin))));
    }

    fn with_sessions(&mut self, call: CallId, then: impl FnOnce(&mut Self, Vec<Guest>) + Send + 'static) {
        self.with_guests(move |engine, guests| match guests {
            Some(guests) => {
                then(engine, guests.into_iter().filter(|guest| guest.kind == GuestKind::Session).collect())
            }
            None => {
                engine.reply(call, Err(Error::MachineLost("the cluster does not list its sessions".into())))
            }
        });
    }

    pub(crate) fn list_sessions(&mut self, call: CallId) {
        self.with_sessions(call, move |engine, sessions| {
            let others: Vec<_> =
                sessions.iter().map(|guest| guest.peer).filter(|peer| *peer != engine.me).collect();
            for &peer in &others {
                engine.admin(peer, Admin::Describe);
            }
            engine.gather(others, Expect::Description, ACK_WITHIN, move |engine, mut gathered| {
                gathered.answers.push((engine.me, Heard::Admin(engine.description())));
                let rows = sessions.into_iter().map(|guest| engine.session_info(guest, &gathered)).collect();
                engine.with_jobs(call, move |engine, jobs| {
                    engine.reply(call, Ok(Reply::Sessions(with_marked_jobs(rows, &jobs))));
                });
            });
        });
    }

    fn session_info(&self, guest: Guest, gathered: &Gathered) -> SessionInfo {
        let mut info = SessionInfo {
            id: guest.peer,
            user: guest.identity.user,
            role: guest.identity.role,
            gateway: self.peers.name(guest.gateway),
            answered: false,
            jobs: Vec::new(),
            paused: Vec::new(),
        };
        let answer = gathered.answers.iter().find(|(from, _)| *from == guest.peer);
        if let Some((_, Heard::Admin(Admin::Description { jobs, paused, .. }))) = answer {
            info.answered = true;
            info.jobs.clone_from(jobs);
            info.paused =
                paused.iter().map(|who| (who.task, who.function.clone(), who.node.clone())).collect();
        }
        info
    }

    pub(crate) fn release(&mut self, call: CallId, session: PeerId) -> Result<()> {
        if self.identity.role < Role::Operator {
            return Err(Error::Forbidden("releasing a session needs the operator role".into()));
        }
        self.with_sessions(call, move |engine, sessions| {
            if session == engine.me || !sessions.iter().any(|guest| guest.peer == session) {
                return engine
                    .reply(call, Err(Error::Invalid(format!("there is no other session {session}"))));
            }
            engine.admin(session, Admin::Release);
            engine.gather([session], Expect::Description, ACK_WITHIN, move |engine, gathered| {
                let why = format!("session {session} does not answer; its tasks resume after the grace time");
                let is_silent = gathered.answers.is_empty();
                engine.reply(call, if is_silent { Err(Error::MachineLost(why)) } else { Ok(Reply::Done) });
            });
        });
        Ok(())
    }
}

/// A session hears of a job that it has marked only when that stops, but the job's owner knows.
fn with_marked_jobs(mut sessions: Vec<SessionInfo>, jobs: &[TaskInfo]) -> Vec<SessionInfo> {
    for session in &mut sessions {
        session.jobs.extend(jobs.iter().filter(|top| top.session == Some(session.id)).map(|top| top.job));
        session.jobs.sort();
        session.jobs.dedup();
    }
    sessions
}
