//! What catches cost an attempt that is not debugged. Its timers leave that out, and it has a bound (journal/1500).

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{FromTracer, Pace};
use parking_lot::Mutex;

use crate::host::send;
use crate::pace::{Meter, WINDOW};
use crate::{alarm, state};

/// An attempt may lose this much, and `SHARE` of its own time.
const ALLOWANCE: Duration = Duration::from_secs(1);
const SHARE: f64 = 0.1;

pub(super) struct Toll {
    ticket: Ticket,
    began: Instant,
    /// With the time that timers have left out.
    meter: Mutex<(Meter, Duration)>,
}

impl Toll {
    pub fn new(ticket: Ticket) -> Arc<Self> {
        Arc::new(Self { ticket, began: Instant::now(), meter: Mutex::default() })
    }

    pub fn is_too_high(&self) -> bool {
        let lost = self.meter.lock().1;
        lost > ALLOWANCE && lost > ALLOWANCE + self.began.elapsed().saturating_sub(lost).mul_f64(SHARE)
    }

    /// `note` says whether the attempt has just become slowed.
    pub fn add(self: &Arc<Self>, note: impl FnOnce(&mut Meter) -> bool) {
        let mut meter = self.meter.lock();
        if note(&mut meter.0) {
            let (toll, began) = (Arc::downgrade(self), Instant::now());
            self.report(meter.0.pace());
            alarm::after(WINDOW, move || Self::follow(&toll, began));
        }
    }

    /// Goes on until a window passes with few events.
    fn follow(toll: &Weak<Self>, mut began: Instant) {
        for window in 1.. {
            let lasted = std::mem::replace(&mut began, Instant::now()).elapsed();
            if !toll.upgrade().is_some_and(|toll| toll.end_window(window, lasted)) {
                break;
            }
            std::thread::sleep(WINDOW);
        }
    }

    fn end_window(&self, number: u32, lasted: Duration) -> bool {
        let (meter, lost) = &mut *self.meter.lock();
        let before = meter.pace();
        *lost += lasted.mul_f64(1.0 - before.rate());
        let is_slowed = meter.end_window(number, lasted);
        if meter.pace() != before {
            self.report(meter.pace());
        }
        is_slowed
    }

    /// A catch may have taken the attempt meanwhile, and it then has a pace of its own.
    fn report(&self, pace: Pace) {
        state::with(|state| {
            let own = state.attempts.get(&self.ticket).map(|it| it.pace).unwrap_or_default();
            send(FromTracer::Pace { ticket: self.ticket, pace: pace.max(own) });
        });
    }
}

impl Drop for Toll {
    fn drop(&mut self) {
        if self.meter.get_mut().0.pace() != Pace::Normal {
            self.report(Pace::Normal);
        }
    }
}
