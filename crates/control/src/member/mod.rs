//! What every node does: it joins, keeps a lease, follows the roster and sends its orders to the leader.

mod growth;
mod heartbeat;
mod join;
mod known;
mod lease;
mod line;
mod news;
mod orders;
mod schedule;

use std::sync::Arc;

pub use growth::{check_growth_can_be_noted, grew_at};
use hopstep_protocol::saved::JobRequest;
pub use known::{Known, VOTERS_FILE};
pub use lease::{Lease, boot_time};
pub use line::order;
pub use news::{CLOSE_WITHIN, close_interim};
pub use orders::list_guests;
use tokio::sync::mpsc;

use crate::Event;
use crate::interim::InterimChange;
use crate::life::Life;
use crate::roster::Roster;
use crate::wire::Order;

pub async fn run(life: Arc<Life>, has_store: bool, requests: mpsc::UnboundedReceiver<JobRequest>) {
    let place = match join::join(&life, has_store).await {
        Ok(place) => place,
        Err(why) => return life.tell(Event::Failed(why)),
    };
    tokio::spawn(heartbeat::keep_links(life.clone()));
    tokio::spawn(known::remember_voters(life.clone()));
    tokio::spawn(news::seek_news(life.clone()));
    tokio::spawn(crate::replica::note_any_replaces(life.clone()));
    tokio::spawn(offer_token(life.clone()));
    life.lease.granted().await;
    drop(place);
    life.tell(Event::Joined);
    orders::forward(life, requests).await;
}

/// Hands the leader this node's `--accept-data-loss`, if that is the witness's token.
async fn offer_token(life: Arc<Life>) {
    let Some(token) = life.config.accept_data_loss else { return };
    let is_wanted = |roster: &Roster| roster.witness_wait.as_ref().is_some_and(|it| it.token == token);
    drop(life.roster.subscribe().wait_for(is_wanted).await);
    order(&life, || Order::Interim(InterimChange::Accept(token))).await;
}
