//! Finding the cluster: at the start, after a restart, and after a long silence.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::life::Life;
use crate::roster::Roster;
use crate::serve::HOLD_JOIN_FOR;
use crate::store::blocking;
use crate::wire::{Backoff, Purpose, Welcome, within};
use crate::{Error, MAX_JOIN_ADDRESSES};

/// The voters' addresses, one a line. It also shows that this folder has been in a cluster.
const VOTERS_FILE: &str = "voters";
/// Contact `n` is first tried after `n` squared times this. An earlier one has mostly answered by then.
const STAGGER: Duration = Duration::from_millis(100);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A refusal is final once it has lasted this long. A killed rival has fallen silent by then.
const REFUSED_FOR: Duration = Duration::from_millis(2500);
/// The most that is added to a pause: after any answer, and after many timeouts in a row.
const JITTER: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(32));
const FOUNDER_WAITS: Duration = Duration::from_secs(2);
const SEEK_EVERY: Duration = Duration::from_secs(2);

/// When several contacts lead to one leader, it is asked once at a time.
type Turns = Mutex<HashMap<String, Arc<tokio::sync::Mutex<()>>>>;

/// `None` if this node has never joined.
pub fn known_addresses(life: &Life) -> Option<Vec<String>> {
    let text = std::fs::read(life.path(VOTERS_FILE)).ok()?;
    Some(String::from_utf8_lossy(&text).lines().map(str::to_owned).collect())
}

/// Whether a node on the join list is in a cluster that has other voters than this one. A founder that has lost its
/// disk must then join that, as a second cluster would know none of the saved jobs and free all their keys.
pub async fn finds_cluster(life: &Arc<Life>) -> bool {
    let others = life.config.join.iter().filter(|address| **address != life.config.me.address);
    let ask = |address| async move { life.dial(address, Purpose::News(0)).await?.recv::<Roster>().await };
    let asking = others.take(MAX_JOIN_ADDRESSES).map(|address| within(FOUNDER_WAITS, ask(address.as_str())));
    let rosters = join_all(asking.collect::<Vec<_>>()).await;
    let is_found = rosters
        .iter()
        .flatten()
        .any(|it| it.raft_membership.voter_ids().any(|raft_node| raft_node != life.raft_node));
    if is_found {
        tracing::warn!("the cluster exists already, so this node joins it and founds none");
    }
    is_found
}

/// Tries every contact until one leads to the leader, or all that the operator named have refused.
pub async fn join(life: &Arc<Life>, contacts: Vec<String>) -> Result<(), Error> {
    let is_named =
        |address: &String| life.config.join.contains(address) && *address != life.config.me.address;
    let mut named = contacts.iter().filter(|address| is_named(address)).count();
    let (mut tries, turns) = (JoinSet::new(), Arc::new(Turns::default()));
    for (place, address) in (0..).zip(contacts.clone()) {
        let (life, turns) = (life.clone(), turns.clone());
        tries.spawn(async move {
            sleep(STAGGER * place * place).await;
            (keep_asking(&life, &address, &turns).await, address)
        });
    }
    let mut last = Error::Refused("there is no address to join through".into());
    while let Some(Ok((result, address))) = tries.join_next().await {
        match result {
            Err(why @ Error::Refused(_)) if is_named(&address) && named == 1 => return Err(why),
            Err(why @ Error::Refused(_)) => {
                named -= usize::from(is_named(&address));
                tracing::warn!("{why}");
                last = why;
            }
            ending => return ending,
        }
    }
    Err(last)
}

async fn keep_asking(life: &Arc<Life>, address: &str, turns: &Turns) -> Result<(), Error> {
    let (mut backoff, mut refused_since) = (Backoff::default(), None);
    let mut jitter = Duration::ZERO;
    loop {
        let asked_at = Instant::now();
        let answer = ask(life, address, turns).await;
        // A slow answer means a crowd, which asking again at once would keep going.
        jitter = match &answer {
            Err(why) if why.kind() == io::ErrorKind::TimedOut => (2 * jitter).clamp(JITTER.0, JITTER.1),
            _ => asked_at.elapsed().min(JITTER.0),
        };
        let refusal = match answer {
            Ok(Welcome::Joined { floor, roster }) if life.supervisor.set_floor(life, floor) => {
                life.note_leader(floor.vote);
                life.learn(*roster);
                return Ok(());
            }
            Ok(Welcome::Taken { address, is_heard: true }) => {
                Some(Error::NameTaken { name: life.config.me.name.clone(), address })
            }
            Ok(Welcome::OtherCluster) => Some(Error::Refused(format!(
                "{address} is in another cluster than the one whose store is in {}",
                life.path("").display()
            ))),
            Err(why) if why.kind() == io::ErrorKind::PermissionDenied => {
                Some(Error::Refused(why.to_string()))
            }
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

async fn ask(life: &Arc<Life>, contact: &str, turns: &Turns) -> io::Result<Welcome> {
    let ask_at = async |address: &str| {
        let turn = turns.lock().entry(address.to_owned()).or_default().clone();
        let _turn = timeout(ANSWER_WITHIN, turn.lock()).await?;
        let mut connection = life.dial(address, Purpose::Join(life.config.me.clone())).await?;
        within(HOLD_JOIN_FOR + ANSWER_WITHIN, connection.recv()).await
    };
    match ask_at(contact).await? {
        Welcome::AskAt(leader) => ask_at(&leader).await,
        welcome => Ok(welcome),
    }
}

/// Lets this node come back even when all the nodes on its join list have gone.
pub async fn remember_voters(life: Arc<Life>) {
    let (mut changes, mut written) = (life.roster.subscribe(), String::new());
    loop {
        let text: String = {
            let roster = changes.borrow_and_update();
            roster
                .raft_membership
                .nodes()
                .map(|(_, raft_node)| life.address_in(&roster, raft_node) + "\n")
                .collect()
        };
        if text != written {
            written = text.clone();
            let (folder, path) = (life.path(""), life.path(VOTERS_FILE));
            let writing = blocking(move || {
                std::fs::create_dir_all(&folder)?;
                let mut file = tempfile::NamedTempFile::new_in(folder)?;
                file.write_all(text.as_bytes())?;
                file.as_file().sync_all()?;
                Ok(file.persist(path)?)
            });
            if let Err(why) = writing.await {
                tracing::warn!("cannot record the voters' addresses: {why}");
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

/// Without a lease, asks any node for news: every voter that this one knows may have been replaced.
pub async fn seek_news(life: Arc<Life>) {
    loop {
        sleep(SEEK_EVERY).await;
        if life.lease.is_held() {
            continue;
        }
        let (seen, address) = {
            let roster = life.roster.borrow();
            let addresses = roster.live().map(|record| &record.member.address).chain(&life.config.join);
            (roster.version, addresses.choose(&mut rand::rng()).cloned().unwrap_or_default())
        };
        let asking = async { life.dial(&address, Purpose::News(seen)).await?.recv().await };
        if let Ok(news) = within(SEEK_EVERY, asking).await {
            life.learn(news);
        }
    }
}
