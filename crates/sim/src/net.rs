//! Channels, with the guarantees of the `net` crate: a message arrives once and in order, or both sides hear
//! that the channel is lost before they hear anything new. Different channels keep no order between them.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::Message;
use hopstep_protocol::timing::{GRACE, SUSPECT_AFTER};
use rand::seq::SliceRandom;

use crate::context::Event;
use crate::world::{Input, TICK, World};

const QUIET_AFTER: Duration = Duration::from_millis(375);
/// A process that has gone refuses connections, which is noticed sooner than silence.
const REFUSED_AFTER: Duration = Duration::from_millis(400);

/// One peer's end of a channel.
#[derive(Default)]
pub struct End {
    /// Goes up each time that the channel is lost.
    life: u32,
    pub is_open: bool,
    /// When each arrives, and its sender's life. `None` only tells of a new life.
    inbound: VecDeque<(Duration, u32, Option<Message>)>,
    /// How many faults keep anything from coming in.
    pub cuts: u32,
    silence: Duration,
    /// How much of that has passed since a message was sent, if one has been since the last answer.
    unanswered: Option<Duration>,
    pub is_watched: bool,
    is_doubted: bool,
}

impl End {
    /// A session keeps its channel to a dead client, and waits for it no longer than a node does.
    pub fn is_awaited(&self) -> bool {
        self.is_open && self.silence < GRACE
    }
}

impl World {
    pub fn end(&mut self, at: PeerId, of: PeerId) -> &mut End {
        self.peer(at).ends.entry(of).or_default()
    }

    fn passes(&self, from: PeerId, to: PeerId) -> bool {
        let (sender, receiver) = (&self.peers[&from], &self.peers[&to]);
        sender.ailments.mute + receiver.ailments.deaf == 0
            && receiver.ends.get(&from).is_none_or(|end| end.cuts == 0)
    }

    pub fn transmit(&mut self, from: PeerId, messages: Vec<(PeerId, Message)>) {
        let mut batches = std::collections::BTreeMap::new();
        for (to, message) in messages {
            self.cx.oracle.note_message(from, to, &message);
            let at = *batches.entry(to).or_insert_with(|| self.cx.arrival());
            self.post(from, to, at, Some(message));
        }
    }

    fn post(&mut self, from: PeerId, to: PeerId, at: Duration, message: Option<Message>) {
        let end = self.end(from, to);
        end.is_open |= message.is_some();
        end.unanswered = end.unanswered.or(message.is_some().then_some(Duration::ZERO));
        let life = end.life;
        if !self.peers[&to].is_dead() {
            self.end(to, from).inbound.push_back((at, life, message));
            self.cx.schedule(Event::Turn(to), at);
        }
    }

    /// Hands a peer all that has arrived.
    pub fn receive(&mut self, me: PeerId) {
        let waiting = self.peers[&me].ends.iter().filter(|(_, end)| !end.inbound.is_empty());
        let mut senders: Vec<_> =
            waiting.map(|(from, _)| *from).filter(|from| self.passes(*from, me)).collect();
        senders.shuffle(&mut self.cx.rng);
        let now = self.cx.now;
        for from in senders {
            while let Some((_, life, message)) = self.end(me, from).inbound.pop_front_if(|next| next.0 <= now)
            {
                if life > self.end(me, from).life {
                    self.begin_life(me, from, life);
                }
                let end = self.end(me, from);
                if let Some(message) = message.filter(|_| life == end.life) {
                    end.is_open = true;
                    self.input(me, Input::Message(from, Box::new(message)));
                }
            }
            if let Some(&(at, ..)) = self.end(me, from).inbound.front() {
                self.cx.schedule(Event::Turn(me), at);
            }
        }
    }

    fn holds_open(&mut self, me: PeerId, other: PeerId) -> bool {
        self.peer(me).runtime().is_some_and(|it| it.host.held_open.contains(&other))
    }

    /// Only a goodbye ends a channel that is held open, and a session holds all of its own.
    fn may_end_channel(&mut self, me: PeerId, other: PeerId) -> bool {
        self.peers[&other].has_left || !self.peers[&me].is_session() && !self.holds_open(me, other)
    }

    pub fn end_channel(&mut self, me: PeerId, other: PeerId) {
        if !self.may_end_channel(me, other) {
            return;
        }
        let life = self.end(me, other).life + 1;
        self.begin_life(me, other, life);
        self.lose_last_words(me, other);
        let at = self.cx.arrival();
        self.post(me, other, at, None);
        self.cx.schedule(Event::Turn(me), self.cx.now);
    }

    /// Some of what is under way never arrives.
    pub fn lose_last_words(&mut self, from: PeerId, to: PeerId) {
        let count = self.end(to, from).inbound.len();
        let kept = self.cx.choose(0..=count).filter(|_| self.passes(from, to));
        self.end(to, from).inbound.truncate(kept.unwrap_or_default());
    }

    fn begin_life(&mut self, me: PeerId, other: PeerId, life: u32) {
        let end = self.end(me, other);
        (end.life, end.is_open, end.is_watched, end.silence) = (life, false, false, Duration::ZERO);
        end.unanswered = None;
        if std::mem::take(&mut end.is_doubted) && !self.peers[&me].is_session() {
            self.input(me, Input::Quiet(other, false));
        }
        if !self.peers[&me].is_evicted {
            self.cx.oracle.note_severed(other);
            if !self.peers[&other].is_dead() && !self.peers[&other].is_evicted {
                self.cx.oracle.note_severed(me);
                self.cx.oracle.note_lost_channel(me, other);
            }
        }
        self.input(me, Input::Lost(other));
    }

    /// Only the silence that a peer is awake for counts.
    pub fn count_silences(&mut self, me: PeerId) {
        let ends = self.peers[&me].ends.iter().filter(|(_, end)| end.is_open || end.is_watched);
        for other in ends.map(|(other, _)| *other).collect::<Vec<_>>() {
            let peer = &self.peers[&other];
            let answers = peer.is_awake() && self.passes(me, other) && self.passes(other, me);
            let (has_left, is_dead, is_session) =
                (peer.has_left, peer.is_dead(), self.peers[&me].is_session());
            let is_held_open = self.holds_open(me, other);
            let patience = match is_session {
                _ if is_held_open => GRACE,
                true if is_dead && !other.is_guest() => REFUSED_AFTER,
                true => SUSPECT_AFTER,
                false if other.is_guest() => Duration::MAX,
                false => QUIET_AFTER,
            };
            let is_newly_held = self.peer(me).runtime().is_some_and(|it| it.host.newly_held.remove(&other));
            let end = self.end(me, other);
            end.is_doubted &= !is_newly_held;
            end.silence = if answers { Duration::ZERO } else { end.silence + TICK };
            end.unanswered = end.unanswered.filter(|_| !answers).map(|time| time + TICK);
            let doubt = end.silence >= patience && (!is_session || end.is_watched || end.is_doubted)
                || end.silence >= GRACE && other.is_guest() && is_session;
            if end.silence >= GRACE && !is_held_open && !is_session || has_left {
                self.end_channel(me, other);
            } else if std::mem::replace(&mut end.is_doubted, doubt) != doubt {
                self.input(me, Input::Quiet(other, doubt));
                self.cx.schedule(Event::Turn(me), self.cx.now);
            }
        }
        let peer = self.peer(me);
        let unanswered =
            peer.ends.iter().filter_map(|(other, end)| Some((*other, end.unanswered?))).collect();
        if let Some(runtime) = peer.runtime() {
            runtime.host.unanswered = unanswered;
        }
    }

    /// After an eviction, nothing more is heard from that life.
    pub fn close_channel(&mut self, me: PeerId, other: PeerId) {
        let end = self.end(me, other);
        *end = End { life: u32::MAX, cuts: end.cuts, ..End::default() };
    }
}
