//! Finding the cluster: at the start, after a restart, and after a long silence.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopstep_net::Stage;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{MutexGuard, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep, timeout};

use crate::life::Life;
use crate::replica::{Source, Supervisor};
use crate::roster::Roster;
use crate::serve::HOLD_JOIN_FOR;
use crate::store::Seal;
use crate::wire::{
    Backoff, COPY_WITHIN, Connection, Hello, Joiner, News, Original, Purpose, Welcome, within,
};
use crate::{Error, STORE};

/// This many addresses of each list are asked again and again. The others take turns, as many at a time.
const FIRST_ADDRESSES: usize = 8;
const OTHERS_EVERY: Duration = Duration::from_secs(1);
/// Contact `n` is first tried after `n` squared times this. An earlier one has mostly answered by then.
const STAGGER: Duration = Duration::from_millis(100);
/// And up to `n` times this later, while another's handshake is under way. That node may have a crowd to take in.
const STAGGER_IN_HANDSHAKE: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A refusal is final once it has lasted this long. A killed rival has fallen silent by then.
const REFUSED_FOR: Duration = Duration::from_millis(2500);
/// The most that is added to a pause: after any answer, and after many timeouts in a row.
const JITTER: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(32));

/// A listener with too many callers ends its oldest handshake. One that ends sooner than this was not in such a queue.
const SHED_AFTER: Duration = Duration::from_millis(100);
/// The longest that an address is left alone, once it has shed this node one, two, or more times in a row.
const SHED_PAUSES: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(8), Duration::from_secs(32)];

#[derive(Default)]
struct Turns {
    /// When several contacts lead to one leader, it is asked once at a time.
    by_address: Mutex<HashMap<String, Arc<tokio::sync::Mutex<Sheds>>>>,
    /// Held while a listener or a leader keeps this node waiting. No other contact is called meanwhile.
    waiting: tokio::sync::Mutex<()>,
    /// Each handshake that is under way has a receiver.
    handshakes: watch::Sender<()>,
}

/// One contact's hold on `Turns::waiting`.
struct Wait<'t>(&'t Turns, Option<MutexGuard<'t, ()>>);

impl Wait<'_> {
    /// False if this node waits elsewhere.
    fn begin(&mut self) -> bool {
        self.1 = self.1.take().or_else(|| self.0.waiting.try_lock().ok());
        self.1.is_some()
    }
}

/// How many handshakes in a row an address has shed.
#[derive(Default)]
struct Sheds(usize);

impl Sheds {
    /// The longest pause after a dial that took this long, and failed in this way if at all.
    fn pause_after(&mut self, took: Duration, failure: Option<io::ErrorKind>) -> Option<Duration> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let was_shed =
            took >= SHED_AFTER && matches!(failure, Some(BrokenPipe | ConnectionReset | UnexpectedEof));
        self.0 = if was_shed { SHED_PAUSES.len().min(self.0 + 1) } else { 0 };
        SHED_PAUSES[..self.0].last().copied()
    }
}

/// Tries every contact until one leads to the leader, or all that the operator named have refused.
///
/// The leader lets the next node in once the connection that this gives is dropped.
pub async fn join(life: &Arc<Life>, has_store: bool) -> Result<Connection, Error> {
    // In turns, as either list may have gone stale.
    let (named, known) = (&life.config.join, life.known_addresses());
    let others = (0..FIRST_ADDRESSES).flat_map(|place| [named.get(place), known.get(place)]).flatten();
    let mut contacts = Vec::new();
    for address in has_store.then_some(&life.config.me.address).into_iter().chain(others) {
        if !contacts.contains(address) {
            contacts.push(address.clone());
        }
    }
    let mut named = contacts.iter().filter(|address| is_named(life, address)).count();
    let (mut tries, turns) = (JoinSet::new(), Arc::new(Turns::default()));
    let start = |tries: &mut JoinSet<_>, address: String, place: u32, until_silent| {
        let (life, turns) = (life.clone(), turns.clone());
        tries.spawn(async move {
            sleep(if until_silent { Duration::ZERO } else { STAGGER * place * place }).await;
            let _ = timeout(STAGGER_IN_HANDSHAKE * place, turns.handshakes.closed()).await;
            (keep_asking(&life, &address, &turns, until_silent).await, address)
        });
    };
    (0..).zip(contacts.clone()).for_each(|(place, at)| start(&mut tries, at, place, false));
    let (mut others, mut asking) = (Vec::new(), HashSet::new());
    let mut rounds = interval_at(Instant::now() + OTHERS_EVERY, OTHERS_EVERY);
    loop {
        let (result, address) = tokio::select! {
            Some(Ok(ended)) = tries.join_next() => ended,
            _ = rounds.tick() => {
                if others.is_empty() {
                    others = life.config.join.iter().cloned().chain(life.known_addresses()).collect();
                    others.retain(|address| !contacts.contains(address));
                    others.shuffle(&mut rand::rng());
                }
                while asking.len() < FIRST_ADDRESSES && let Some(address) = others.pop() {
                    if asking.insert(address.clone()) {
                        start(&mut tries, address, asking.len() as u32, true);
                    }
                }
                continue;
            }
        };
        let is_first = !asking.remove(&address);
        match result {
            Ok(Some(place)) => return Ok(place),
            Ok(None) => {}
            Err(why @ Error::Refused(_)) if is_first && is_named(life, &address) && named == 1 => {
                return Err(why);
            }
            // The others on its list may have been left behind too, and would then never answer.
            Err(why @ Error::LeftBehind { .. }) if is_named(life, &address) => {
                let giving_up = life.supervisor.give_up(&address).await;
                giving_up.map_err(|why| Error::Store { path: life.path(STORE), why })?;
                return Err(why);
            }
            Err(why @ (Error::Refused(_) | Error::LeftBehind { .. })) => {
                named -= usize::from(is_first && is_named(life, &address));
                tracing::warn!("{why}");
                contacts.push(address);
            }
            Err(why) => return Err(why),
        }
    }
}

pub(super) fn is_named(life: &Life, address: &String) -> bool {
    life.config.join.contains(address) && *address != life.config.me.address
}

/// Ends once it has joined, or with `None` if the contact gives no answer, and that is to end it.
async fn keep_asking(
    life: &Arc<Life>,
    address: &String,
    turns: &Turns,
    until_silent: bool,
) -> Result<Option<Connection>, Error> {
    let (mut backoff, mut refused_since) = (Backoff::default(), None);
    let (mut jitter, mut has_explained) = (Duration::ZERO, false);
    loop {
        while turns.waiting.try_lock().is_err() {
            drop(turns.waiting.lock().await);
            // Or all its contacts would be called at once.
            sleep(JITTER.0.mul_f64(rand::random())).await;
        }
        let (asked_at, opening) = (Instant::now(), life.supervisor.opening());
        let answer = ask(life, address, turns).await;
        // A slow answer means a crowd, which asking again at once would keep going.
        jitter = match &answer {
            Err(why) if why.kind() == io::ErrorKind::TimedOut => (2 * jitter).clamp(JITTER.0, JITTER.1),
            _ => asked_at.elapsed().min(JITTER.0),
        };
        let refusal = match answer {
            Ok((Welcome::Joined { floor, roster }, place))
                if let supervisor = life.supervisor_of(roster.group())
                    && let supervisor = supervisor.unwrap_or_else(|| Supervisor::new(roster.group()).into())
                    // An interim group's store is first opened once this life is in it.
                    && let opening = roster.group().map_or(opening, |_| 0)
                    && !life.has_joined()
                    && supervisor.set_floor(life, opening, (*floor).clone(), Source::Leader) =>
            {
                life.enter(supervisor);
                life.note_leader(floor.vote);
                life.learn(*roster);
                return Ok(Some(place));
            }
            Ok((Welcome::Taken { address, is_heard: true }, _)) => {
                Some(Error::NameTaken { name: life.config.me.name.clone(), address })
            }
            Ok((Welcome::OtherCluster, _)) => Some(Error::Refused(format!(
                "{address} is in another cluster than the one whose files are in {}",
                life.path("").display()
            ))),
            Ok((Welcome::LeftBehind, _)) => {
                Some(Error::LeftBehind { address: address.clone(), path: life.path("") })
            }
            Ok((Welcome::Forked, _)) => Some(Error::Forked(life.path(""))),
            Ok((Welcome::NotYet(why), _)) => {
                if !std::mem::replace(&mut has_explained, true) {
                    tracing::warn!("{why}");
                }
                None
            }
            Err(why) if why.kind() == io::ErrorKind::PermissionDenied => {
                Some(Error::Refused(why.to_string()))
            }
            Err(_) if until_silent => return Ok(None),
            _ => None,
        };
        match refusal {
            Some(why) if refused_since.get_or_insert_with(Instant::now).elapsed() > REFUSED_FOR => {
                return Err(why);
            }
            Some(_) => {}
            None => refused_since = None,
        }
        sleep(backoff.next_pause() + jitter.mul_f64(rand::random())).await;
    }
}

async fn ask(life: &Arc<Life>, contact: &String, turns: &Turns) -> io::Result<(Welcome, Connection)> {
    let mut wait = Wait(turns, None);
    let mut ask_at = async |address: &str| {
        let turn = turns.by_address.lock().entry(address.to_owned()).or_default().clone();
        let mut sheds = timeout(ANSWER_WITHIN, turn.lock()).await?;
        let disk = life.supervisor.disk()?;
        let joiner = Joiner {
            member: life.config.me.clone(),
            log: disk.as_ref().and_then(|disk| disk.log),
            branch: disk.as_ref().map(|disk| disk.branch.clone()).unwrap_or_default(),
            is_voter: disk.as_ref().is_some_and(|disk| disk.votes_as(life.raft_node)),
            store: life.supervisor.store_id(),
            may_follow: life.supervisor.floor().is_none(),
            is_directed: is_named(life, contact) || disk.is_some_and(|disk| disk.seal == Seal::Copied),
        };
        let (began, purpose) = (Instant::now(), Purpose::Join(joiner.into()));
        let (mut handshake, wait) = (None, &mut wait);
        let stays = |stage| {
            handshake.get_or_insert_with(|| turns.handshakes.subscribe());
            stage == Stage::Connected || wait.begin()
        };
        let connection = life.connect(address, &purpose, stays).await;
        drop(handshake);
        let failure = connection.as_ref().err().map(io::Error::kind);
        // It keeps the turn meanwhile, or each of the other contacts would send it back here.
        if let Some(pause) = sheds.pause_after(began.elapsed(), failure) {
            sleep(pause.mul_f64(rand::random())).await;
        }
        let mut connection = connection?;
        connection.send(Hello { cluster: life.cluster(), purpose }).await?;
        io::Result::Ok((await_welcome(life, &mut connection, wait).await?, connection))
    };
    match ask_at(contact).await? {
        (Welcome::AskAt(leader), _) => ask_at(&leader).await,
        answer => Ok(answer),
    }
}

async fn await_welcome(
    life: &Arc<Life>,
    connection: &mut Connection,
    wait: &mut Wait<'_>,
) -> io::Result<Welcome> {
    let (mut next_within, mut has_explained, mut copy) = (HOLD_JOIN_FOR, false, None::<Box<Roster>>);
    loop {
        next_within = match within(next_within + ANSWER_WITHIN, connection.recv()).await? {
            Welcome::Queued(pause) => pause.max(HOLD_JOIN_FOR),
            Welcome::Quarantined(length) => {
                if !std::mem::replace(&mut has_explained, true) {
                    tracing::warn!(
                        "this node has kept falling silent, so it joins once its link has been steady for {length:?}"
                    );
                }
                connection.send(()).await?;
                HOLD_JOIN_FOR
            }
            Welcome::Copy(original) => {
                copy = within(COPY_WITHIN, copy_roster(life, original)).await.ok();
                connection.send(copy.as_ref().map_or(0, |it| it.version)).await?;
                HOLD_JOIN_FOR
            }
            Welcome::Joined { floor, roster: news } if let Some(mut roster) = copy.take() => {
                roster.merge(*news);
                return Ok(Welcome::Joined { floor, roster });
            }
            welcome => return Ok(welcome),
        };
        wait.begin();
    }
}

async fn copy_roster(life: &Arc<Life>, original: Original) -> io::Result<Box<Roster>> {
    let purpose = Purpose::News(original.group, 0);
    let mut connection = life.connect(&original.address, &purpose, |_| true).await?;
    match connection.call(Hello { cluster: Some(original.cluster), purpose }).await? {
        News::Since(roster) => Ok(roster),
        News::Moved(..) | News::OtherGroup(_) | News::OtherCluster => Err(io::ErrorKind::NotFound.into()),
    }
}

#[cfg(test)]
mod tests {
    use io::ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable};

    use super::*;

    #[test]
    fn only_an_address_that_keeps_shedding_handshakes_is_left_alone() {
        let mut sheds = Sheds::default();
        let mut pause = |took, failure| sheds.pause_after(took, failure).map(|it| it.as_secs());
        for (took, failure) in [
            (SHED_AFTER, None),
            (SHED_AFTER, Some(ConnectionRefused)),
            (SHED_AFTER, Some(HostUnreachable)),
            (Duration::ZERO, Some(ConnectionReset)),
        ] {
            assert_eq!([(); 4].map(|()| pause(SHED_AFTER, Some(ConnectionReset))), [1, 8, 32, 32].map(Some));
            assert_eq!(pause(took, failure), None);
        }
    }
}
