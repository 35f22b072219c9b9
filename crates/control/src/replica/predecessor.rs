//! A restored cluster calls the voters of the one that was backed up, as they may boot again and know nothing of it.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;

use super::Replica;
use crate::store::{ClusterId, blocking};
use crate::wire::{Purpose, within};

pub(super) const CALL_EVERY: Duration = Duration::from_millis(500);
const CALL_WITHIN: Duration = Duration::from_secs(1);

impl Replica {
    pub(super) async fn stop_predecessor(&self) {
        let machine = self.store.machine.clone();
        // A store that cannot be read stops its replica.
        if let Ok(Some(old)) = blocking(move || machine.predecessor()).await {
            join_all(old.addresses.iter().map(|address| self.keep_calling(address, old.cluster))).await;
        }
    }

    async fn keep_calling(&self, address: &str, cluster: ClusterId) {
        loop {
            if !self.store.machine.roster().live().any(|it| it.member.address == address) {
                let purpose = Purpose::Supersede { cluster, by: self.life.config.me.address.clone() };
                let called = within(CALL_WITHIN, self.life.dial(address, purpose)).await;
                // With other credentials, the two share no client.
                if called.is_err_and(|why| why.kind() == io::ErrorKind::PermissionDenied) {
                    return;
                }
            }
            tokio::time::sleep(CALL_EVERY).await;
        }
    }
}
