//! What the witness has to do with credentials, apart from its rounds.

use std::io;

use tokio::time::{sleep, timeout};

use super::Replica;
use super::witness::{ANSWER_WITHIN, CHECK_EVERY, on_thread, place_of};
use crate::command::Command;
use crate::store::blocking;
use crate::witness::{Era, Place, WitnessChange};

impl Replica {
    /// New credentials that name no witness keep the cluster's. A copy or a restore under them is a trial, and has none.
    pub(super) async fn keep_witness_under_new_credentials(&self) -> io::Result<()> {
        let former = self.store.machine.history(|it| it.place.clone());
        let Some(former) = former.filter(|_| !self.life.forgoes_witness && self.witness().is_none()) else {
            return Ok(());
        };
        let (place, cluster) =
            (Place { authority: self.life.authority.clone(), ..former }, self.store.cluster);
        let deciding = async || {
            // A copy or a restore starts again under an id of its own, and a trial makes no stamp from then on.
            let machine = self.store.machine.clone();
            let is_restored = machine.history(|it| it.restore.is_some());
            let stamped_at = blocking(move || machine.stamped_at()).await?.filter(|_| !is_restored);
            let is_kept = cluster.origin.is_none_or(|(_, last)| stamped_at > Some(last.index))
                || timeout(ANSWER_WITHIN, on_thread(&place, move |it| it.has_served(cluster.id)))
                    .await
                    .is_ok_and(|it| it.unwrap_or(false));
            if is_kept {
                self.commit(Command::Witness(WitnessChange::Give(place.clone(), Era::new()))).await?;
            } else {
                tracing::warn!(
                    "this cluster has no witness: that in {} was named under other credentials. Unless this is a trial, \
                     name it in the cluster file, and restart the nodes",
                    place.folder.display()
                );
            }
            Ok(())
        };
        self.has_sought_witness.get_or_try_init(deciding).await.copied()
    }

    /// Where an interim group finds the revocations that its founder's disk may have lost.
    pub(super) fn real_witness(&self) -> Option<Place> {
        place_of(&self.life, &self.life.supervisor.store().unwrap_or_else(|| self.store.clone()).machine)
    }

    pub(super) async fn share_revoked_in_interim(&self) {
        let (mut shared, mut pause) = (None, CHECK_EVERY);
        while let Some(place) = self.real_witness() {
            let revoked = self.store.machine.roster().revoked.clone();
            if shared.as_ref() != Some(&revoked) {
                let names = revoked.clone();
                // With no mark it may be an empty mount point.
                let sharing =
                    on_thread(&place, move |it| it.read()?.map(|_| it.share_revoked(&names)).transpose());
                match timeout(ANSWER_WITHIN, sharing).await {
                    Ok(Ok(Some(all))) => {
                        for name in all.difference(&revoked) {
                            // If it fails, the roster lacks the name, and the next turn tries again.
                            let _ = self.commit(Command::Revoke(name.clone())).await;
                        }
                        shared = Some(all);
                    }
                    Ok(_) => {}
                    // Each such call may cost a thread for good.
                    Err(_) => pause *= 2,
                }
                self.note_witness_was_tried();
            }
            sleep(pause).await;
        }
    }
}
