//! How a life that has lost touch with its group finds it again, or finds the group that came after it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use super::join::is_named;
use super::order;
use crate::interim::InterimChange;
use crate::life::Life;
use crate::roster::Roster;
use crate::wire::{News, Order, Purpose, within};

const SEEK_EVERY: Duration = Duration::from_secs(2);
/// The next group counts this life's silence from its start.
const SEEK_WHEN_CLOSED_EVERY: Duration = Duration::from_millis(500);
pub const CLOSE_WITHIN: Duration = Duration::from_secs(5);

/// Without a lease, asks any node for news: every voter that this one knows may have been replaced.
/// A life in an interim group always asks, as the real one may have started without a word to it.
pub async fn seek_news(life: Arc<Life>) {
    loop {
        sleep(SEEK_WHEN_CLOSED_EVERY).await;
        let _ = timeout(SEEK_EVERY - SEEK_WHEN_CLOSED_EVERY, until_closed(&life)).await;
        // Swamped voters send any news with their answers, and a call would swamp them more.
        if life.group().is_none() && life.lease.is_in_touch(&life.roster.borrow().raft_membership) {
            continue;
        }
        let mut asked = Vec::from_iter(life.config.join.iter().choose(&mut rand::rng()).cloned());
        {
            let (roster, random) = (life.roster.borrow(), &mut rand::rng());
            let voters = roster.interim.iter().flat_map(|interim| &interim.wait.voters);
            let voter = voters.filter_map(|name| roster.record(name)).choose(random);
            let records = roster.live().choose(random).into_iter().chain(voter);
            asked.extend(records.map(|record| record.member.address.clone()));
        }
        if life.interim.borrow().as_ref().is_some_and(|founded| founded.group != life.group()) {
            asked.push(life.config.me.address.clone());
        }
        join_all(asked.iter().map(|address| ask(&life, address))).await;
    }
}

async fn ask(life: &Arc<Life>, address: &String) -> io::Result<()> {
    let (group, seen) = (life.group(), life.roster.borrow().version);
    let asking = async { life.dial(address, Purpose::News(group, seen)).await?.recv().await };
    let news = within(SEEK_EVERY, asking).await?;
    let gives_way = match news {
        _ if life.group() != group => return Ok(()),
        News::Since(news) => {
            life.learn(*news);
            return Ok(());
        }
        News::Moved(cluster, roster) => {
            life.move_to(cluster, *roster);
            return Ok(());
        }
        // The next life finds out whether that cluster was restarted from this one.
        News::OtherCluster if is_named(life, address) => true,
        News::OtherGroup(other) if !life.roster.borrow().follows(other) || other.is_none() => {
            other.is_none() || other > group
        }
        News::OtherCluster | News::OtherGroup(_) => return Ok(()),
    };
    if !life.lease.is_held() {
        life.end();
    } else if gives_way && group.is_some() {
        close_interim(life).await?;
    }
    Ok(())
}

async fn until_closed(life: &Life) -> io::Result<Roster> {
    Ok(life.roster.subscribe().wait_for(Roster::is_closed).await.map_err(io::Error::other)?.clone())
}

/// Gives the last roster of this life's interim group.
pub async fn close_interim(life: &Arc<Life>) -> io::Result<Roster> {
    life.group().ok_or(io::ErrorKind::NotFound)?;
    let closing = async {
        order(life, || Order::Interim(InterimChange::Close)).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        roster = within(CLOSE_WITHIN, until_closed(life)) => roster,
        never = closing => never,
    }
}
