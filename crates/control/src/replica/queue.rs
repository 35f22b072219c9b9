//! The leader lets only a few nodes join at a time, so a crowd comes in no faster than the voters can hear it
//! (journal/2601). The rest wait on their connections, as calling again would cost a handshake.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::wire::{Connection, Welcome};

const AT_ONCE: u32 = 16;
const AT_ONCE_WHILE_SWAMPED: u32 = 2;
/// A joiner is told that it still waits after this long for each that does, within the limits below.
const NOTICE_SPACING: Duration = Duration::from_millis(40);
const NOTICES_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(20));

/// More joiners than this, waiting or in their places, are a crowd.
const FEW: usize = 4;

pub(super) type Place = (OwnedSemaphorePermit, Arc<Mutex<()>>);

pub(super) struct Queue {
    /// Each joiner that waits or has a place has a count on it.
    front: Arc<Mutex<()>>,
    places: Arc<Semaphore>,
}

impl Default for Queue {
    fn default() -> Self {
        Self { front: Arc::default(), places: Semaphore::new(AT_ONCE as usize).into() }
    }
}

impl Queue {
    pub fn has_crowd(&self) -> bool {
        self.count() > FEW
    }

    fn count(&self) -> usize {
        Arc::strong_count(&self.front) - 1
    }

    /// First come, first served. It fails if the joiner hangs up.
    pub async fn wait(
        &self,
        connection: &mut Connection,
        is_swamped: impl Fn() -> bool,
    ) -> io::Result<Place> {
        let mut entering = pin!(async {
            let count = self.front.clone();
            let front = self.front.lock().await;
            let share = if is_swamped() { AT_ONCE / AT_ONCE_WHILE_SWAMPED } else { 1 };
            let permit = self.places.clone().acquire_many_owned(share).await.map_err(io::Error::other)?;
            drop(front);
            Ok((permit, count))
        });
        let mut pause = Duration::ZERO;
        loop {
            tokio::select! {
                biased;
                _ = connection.recv::<()>() => return Err(io::ErrorKind::UnexpectedEof.into()),
                place = &mut entering => return place,
                () = sleep(pause) => {}
            }
            pause = (NOTICE_SPACING * self.count() as u32).clamp(NOTICES_EVERY.0, NOTICES_EVERY.1);
            connection.send(Welcome::Queued(pause)).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::stream::FuturesUnordered;
    use futures_util::{FutureExt, StreamExt};

    use super::*;

    #[tokio::test]
    async fn joiners_come_in_their_order_and_fewer_at_a_time_while_the_voters_are_swamped() {
        let (queue, is_swamped) = (&Queue::default(), &Cell::new(false));
        let mut joiners: FuturesUnordered<_> = (0..60)
            .map(|number| async move {
                let (mut near, _far) = Connection::pair();
                (number, queue.wait(&mut near, || is_swamped.get()).await.unwrap())
            })
            .collect();
        let (mut admitted, mut rounds) = (Vec::new(), Vec::new());
        while !joiners.is_empty() {
            let mut places = Vec::new();
            for _ in 0..200 {
                places.extend(joiners.next().now_or_never().flatten());
                tokio::task::yield_now().await;
            }
            admitted.extend(places.iter().map(|(number, _)| *number));
            rounds.push(places.len());
            assert!(queue.has_crowd());
            is_swamped.set((1..4).contains(&rounds.len()));
        }
        assert!(!queue.has_crowd());
        assert!(admitted.into_iter().eq(0..60));
        // The joiner at the front has asked for its share before each change.
        assert_eq!(rounds, [16, 2, 2, 2, 9, 16, 13]);
    }
}
