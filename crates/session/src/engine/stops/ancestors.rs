//! The frames of ancestors that recorded none, as they launched before the attach. They are asked for on demand.

use std::sync::Arc;

use hopstep_protocol::debug::{Answer, Notice, Query};
use parking_lot::Mutex;

use crate::Stop;
use crate::engine::Engine;
use crate::engine::peer_waits::{Expect, Heard};
use crate::limits::LIVE_FRAME_WITHIN;

/// Only this many of the nearest are asked, as a recursion may be thousands deep.
const MAX_ASKED: usize = 64;

impl Engine {
    /// Calls `then` once the stop's backtrace is as whole as it will get. It does not change after that.
    pub(crate) fn find_ancestors(&mut self, stop: Arc<Stop>, then: impl FnOnce(&mut Self) + Send + 'static) {
        let lineage = stop.hops.clone();
        let bare = lineage.iter().enumerate().filter(|(_, hop)| hop.frames.is_empty());
        let asked: Vec<_> = bare.rev().take(MAX_ASKED).map(|(index, hop)| (index, hop.who.at)).collect();
        if asked.is_empty() || stop.found_lineage.get().is_some() {
            return then(self);
        }
        let key = stop.key;
        let shares = std::iter::repeat_n(Arc::new(Mutex::new((lineage, stop, then))), asked.len());
        for ((index, at), shared) in asked.into_iter().zip(shares) {
            let id = self.ask(at, Query::Stack);
            self.gather(
                [at.peer],
                Expect::Answer(id, Some(key)),
                LIVE_FRAME_WITHIN,
                move |engine, mut heard| {
                    if let Some((_, Heard::Notice(Notice::Answer(_, Answer::Stack(frames))))) =
                        heard.answers.pop()
                    {
                        Arc::make_mut(&mut shared.lock().0[index]).frames = frames;
                    }
                    if let Some((lineage, stop, then)) = Arc::into_inner(shared).map(Mutex::into_inner) {
                        stop.found_lineage.get_or_init(|| lineage);
                        then(engine);
                    }
                },
            );
        }
    }
}
