//! The large values that a worker was sent last, so that one which many tasks read crosses the ring once.
//!
//! Both ends keep the same list, by applying the same rule to the same stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopstep_protocol::Outcome;
use hopstep_protocol::limits::MAX_VALUE_BYTES;
use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::worker::ToWorker;

use crate::RingError;

const MOST_VALUES: usize = 4;
const MOST_BYTES: usize = MAX_VALUE_BYTES;
const KEPT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Recent {
    /// The newest is first.
    values: VecDeque<Bytes>,
    /// At the node, when one was last sent.
    used: Option<Instant>,
}

/// The values of refs that a message carries.
fn values(message: &mut ToWorker) -> impl Iterator<Item = &mut Bytes> {
    let (deps, outcomes) = match message {
        ToWorker::Run(offer) => (Some(&mut offer.deps), None),
        ToWorker::Reply { reply, .. } => (None, reply.outcomes_mut()),
        _ => (None, None),
    };
    let read = outcomes.into_iter().flatten().filter_map(|outcome| match outcome {
        Outcome::Value(payload) => Some(payload),
        _ => None,
    });
    deps.into_iter().flatten().chain(read).map(|payload| &mut payload.bytes)
}

impl Recent {
    /// At the node: puts one byte, its place in the list, for each value that the worker has.
    /// No pickle is that short.
    pub fn shorten(&mut self, message: &mut ToWorker) {
        for value in values(message).filter(|value| value.len() >= SHARED_BYTES) {
            self.used = Some(Instant::now());
            match self.values.iter().position(|kept| std::ptr::eq(&kept[..], &value[..])) {
                Some(place) => *value = Bytes::from(vec![place as u8]),
                None => self.keep(value),
            }
        }
    }

    pub fn is_in_use(&self) -> bool {
        self.used.is_some()
    }

    /// At the node: empties a list that has gone unused, and gives the message that does so in the worker.
    pub fn expire(&mut self) -> Option<ToWorker> {
        self.used.take_if(|used| used.elapsed() >= KEPT_FOR)?;
        self.values.clear();
        Some(ToWorker::DropValues)
    }

    /// At the worker: undoes `shorten`.
    pub fn restore(&mut self, message: &mut ToWorker) -> Result<(), RingError> {
        if matches!(message, ToWorker::DropValues) {
            self.values.clear();
            crate::trim_heap();
        }
        for value in values(message) {
            if let [place] = value[..] {
                *value = self.values.get(usize::from(place)).ok_or(RingError::Corrupt)?.clone();
            } else if value.len() >= SHARED_BYTES {
                self.keep(value);
            }
        }
        Ok(())
    }

    fn keep(&mut self, value: &Bytes) {
        self.values.push_front(value.clone());
        while self.values.len() > MOST_VALUES
            || self.values.iter().map(Bytes::len).sum::<usize>() > MOST_BYTES
        {
            self.values.pop_back();
        }
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::Payload;
    use hopstep_protocol::worker::Reply;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn reply(values: impl Iterator<Item = Bytes>) -> ToWorker {
        let outcomes = values.map(|bytes| Outcome::Value(Payload { bytes, refs: Vec::new() }));
        ToWorker::Reply { request: 1, reply: Reply::Got(outcomes.collect()), aside: false }
    }

    #[test]
    fn a_value_is_sent_once_until_the_list_expires() {
        let (mut node, value) = (Recent::default(), Bytes::from(vec![7; SHARED_BYTES]));
        let sent = |node: &mut Recent| {
            let mut message = reply([value.clone(), value.clone()].into_iter());
            node.shorten(&mut message);
            values(&mut message).map(|value| value.len()).collect::<Vec<_>>()
        };
        assert_eq!(sent(&mut node), [SHARED_BYTES, 1]);
        assert_eq!(sent(&mut node), [1, 1]);
        node.used = Some(Instant::now() - KEPT_FOR);
        assert!(node.expire().is_some() && value.is_unique());
        assert_eq!(sent(&mut node), [SHARED_BYTES, 1]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn the_worker_gets_what_the_node_meant(messages in vec(vec(0..8usize, 0..6), 0..12)) {
            let pool: Vec<_> = (0..8).map(|n| Bytes::from(vec![n as u8; SHARED_BYTES - 2 + n])).collect();
            let (mut node, mut worker) = (Recent::default(), Recent::default());
            for picks in messages {
                let meant = || picks.iter().map(|pick| pool[*pick].clone());
                let mut message = reply(meant());
                node.shorten(&mut message);
                worker.restore(&mut message).unwrap();
                prop_assert!(values(&mut message).map(|value| value.clone()).eq(meant()));
            }
        }
    }
}
