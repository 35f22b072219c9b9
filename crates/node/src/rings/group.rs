//! The rings that one thread serves. It touches only those that have news.

use std::collections::VecDeque;

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::{FromWorker, ToWorker};
use hopstep_ring::{Doorbell, NodeEnd, RingError, Urgency};

/// A worker's place in the doorbell.
pub type Place = usize;

pub struct Ring {
    worker: WorkerId,
    end: NodeEnd,
    is_unflushed: bool,
    /// Why it is no longer read.
    fault: Option<RingError>,
}

impl Ring {
    pub fn new(worker: WorkerId, end: NodeEnd) -> Box<Self> {
        Box::new(Self { worker, end, is_unflushed: false, fault: None })
    }

    fn if_sound(
        &mut self,
        heard: &mut Heard,
        action: impl FnOnce(&mut NodeEnd, &mut Heard) -> Result<(), RingError>,
    ) {
        if self.fault.is_none() {
            self.fault = action(&mut self.end, heard).err();
            heard.broken.extend(self.fault.is_some().then_some(self.worker));
        }
    }

    fn read(&mut self, heard: &mut Heard) {
        let worker = self.worker;
        self.if_sound(heard, |end, heard| {
            heard.bytes += end.fill()?;
            while end.next_message(|message| heard.messages.push_back((worker, message)))? {}
            Ok(())
        });
    }
}

pub enum Order {
    Add(Box<Ring>),
    Tell(ToWorker),
    /// Read the ring, though its worker has not called.
    Look,
    /// The worker has ended in this way. That is heard after its last message.
    Close(String),
}

#[derive(Default)]
pub struct Heard {
    pub messages: VecDeque<(WorkerId, FromWorker)>,
    /// These have spoilt their rings, and must be killed.
    pub broken: Vec<WorkerId>,
    pub exits: Vec<(WorkerId, String)>,
    /// How much has been read for it.
    pub bytes: usize,
}

impl Heard {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.broken.is_empty() && self.exits.is_empty()
    }

    pub fn append(&mut self, later: &mut Self) {
        self.messages.append(&mut later.messages);
        self.broken.append(&mut later.broken);
        self.exits.append(&mut later.exits);
        self.bytes += std::mem::take(&mut later.bytes);
    }
}

#[derive(Default)]
pub struct Group {
    rings: Vec<Option<Box<Ring>>>,
    callers: Vec<Place>,
    unflushed: Vec<Place>,
    pub heard: Heard,
}

impl Group {
    #[inline]
    pub fn obey(&mut self, place: Place, order: Order) {
        match order {
            Order::Add(ring) => {
                self.rings.resize_with(self.rings.len().max(place + 1), || None);
                self.unflushed.extend(ring.is_unflushed.then_some(place));
                self.rings[place] = Some(ring);
                // Its first call may have come before this order did.
                self.callers.push(place);
            }
            Order::Tell(message) => {
                let Some(Some(ring)) = self.rings.get_mut(place) else { return };
                ring.end.tell(message);
                if !std::mem::replace(&mut ring.is_unflushed, true) {
                    self.unflushed.push(place);
                }
            }
            Order::Look => self.callers.push(place),
            Order::Close(how) => {
                if let Some(mut ring) = self.rings.get_mut(place).and_then(Option::take) {
                    ring.read(&mut self.heard);
                    let how = ring.fault.map_or(how, |fault| format!("killed by its node: {fault}"));
                    self.heard.exits.push((ring.worker, how));
                }
            }
        }
    }

    /// `mask` has a bit for each of this group's places in every 64.
    pub fn read(&mut self, doorbell: &Doorbell, mask: u64) {
        doorbell.take_callers(self.rings.len(), mask, &mut self.callers);
        for place in self.callers.drain(..) {
            if let Some(Some(ring)) = self.rings.get_mut(place) {
                ring.read(&mut self.heard);
            }
        }
    }

    /// Writes what was queued, with one doorbell for each worker that has news.
    pub fn flush(&mut self) {
        self.unflushed.retain(|place| {
            let Some(ring) = &mut self.rings[*place] else { return false };
            ring.if_sound(&mut self.heard, |end, _| end.flush());
            ring.is_unflushed = ring.end.needs_flush();
            ring.is_unflushed
        });
    }

    pub fn may_sleep(&self, doorbell: &Doorbell, woken_by: Urgency) -> bool {
        self.callers.is_empty() && doorbell.may_sleep(self.rings.len(), woken_by)
    }

    pub fn places(&self) -> usize {
        self.rings.len()
    }

    pub fn take_rings(&mut self) -> impl Iterator<Item = (Place, Box<Ring>)> + use<> {
        self.unflushed.clear();
        std::mem::take(&mut self.rings)
            .into_iter()
            .enumerate()
            .filter_map(|(place, ring)| Some((place, ring?)))
    }
}
