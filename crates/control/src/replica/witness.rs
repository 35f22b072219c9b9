//! The leader's duty to its witness. One round notes all the batches that are waiting.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use openraft::ReadPolicy;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::Replica;
use crate::Wait;
use crate::command::Command;
use crate::life::Life;
use crate::store::Machine;
use crate::witness::{Era, Folder, Mark, Place, Stamp, Standing, WitnessChange, WitnessWait};

/// So that `status` knows of trouble before any job meets it.
pub(super) const CHECK_EVERY: Duration = Duration::from_secs(1);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// After this the witness counts as away, though the call may still succeed.
pub(super) const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Another call is then made, as the folder may have been mounted anew. It doubles, since each may cost a thread for good.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// An operator's command waits this long for a round.
const ROUND_WITHIN: Duration = Duration::from_secs(4);

/// The stamp that the witness has, or why this cluster must not answer.
pub(super) type Verdict = Result<Stamp, String>;

#[derive(Default)]
pub(super) struct Rounds {
    asks: AtomicU64,
    asked: Notify,
    /// The last round's verdict, and the asks that came before it began. `None` while the witness is away.
    last: watch::Sender<Option<(u64, Verdict)>>,
    /// The witness has been read since the store was opened, or found to be away.
    was_tried: watch::Sender<bool>,
    /// While saving waits for the witness: this replica can read and write it.
    is_in_reach: AtomicBool,
}

/// The witness's place, if the cluster has one. This node's cluster file outranks the store, so that a folder can move.
pub(super) fn place_of(life: &Life, machine: &Machine) -> Option<Place> {
    let named = life.witness.clone().map(|folder| Place { folder, authority: life.authority.clone() });
    named.or_else(|| machine.history(|it| it.place.clone()).filter(|it| it.authority == life.authority))
}

/// Whether a restored cluster can leave it to the witness to stop the one that was backed up.
pub(super) fn fences_predecessor(life: &Life, machine: &Machine) -> bool {
    place_of(life, machine).is_some() && machine.history(|it| it.fences_predecessor)
}

/// Dropping the answer leaves the thread to itself, so a node can end while it hangs.
pub(super) fn on_thread<T: Send + 'static>(
    place: &Place,
    call: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
) -> impl Future<Output = io::Result<T>> + 'static {
    let (folder, (answer, answered)) = (Folder(place.clone()), oneshot::channel());
    let spawned =
        std::thread::Builder::new().name("witness".into()).spawn(move || answer.send(call(&folder)));
    async { spawned.and(answered.await.map_err(io::Error::other).flatten()) }
}

impl Replica {
    pub(super) fn witness(&self) -> Option<Place> {
        place_of(&self.life, &self.store.machine).filter(|_| !self.is_interim())
    }

    pub(super) async fn keep_witness(&self) {
        if self.is_interim() {
            return self.share_revoked_in_interim().await;
        }
        let mut keeper = Keeper {
            replica: self,
            mark: None,
            stamped: None,
            revoked: None,
            is_in_use: false,
            patience: FIRST_PATIENCE,
        };
        self.rounds.last.send_replace(None);
        loop {
            let asks = self.rounds.asks.load(Ordering::Relaxed);
            if !keeper.take_turn(asks).await.unwrap_or(false) {
                sleep(TRY_AGAIN_AFTER).await;
            }
            let _ = timeout(CHECK_EVERY, self.rounds.asked.notified()).await;
        }
    }

    /// Ends once the witness has all that is applied now, or has shown that it never may. It waits while that is away.
    pub(super) async fn note_in_witness(&self) -> io::Result<Verdict> {
        let (mut rounds, mut leaders) = (self.rounds.last.subscribe(), self.leader.subscribe());
        let ask = self.rounds.asks.fetch_add(1, Ordering::Relaxed) + 1;
        self.rounds.asked.notify_one();
        let is_other = |leader: &Option<_>| !self.is_own(*leader);
        let verdict = tokio::select! {
            round = rounds.wait_for(|it| it.as_ref().is_some_and(|(asks, _)| *asks >= ask)) => {
                round.ok().and_then(|it| it.clone())
            }
            _ = leaders.wait_for(is_other) => None,
        };
        verdict.map(|(_, verdict)| verdict).ok_or_else(|| io::Error::other("this replica does not lead"))
    }

    /// Comes before a batch goes in the log, which must not fill with what cannot be confirmed.
    pub(super) async fn until_witness_answers(&self) -> io::Result<Verdict> {
        let last = self.rounds.last.borrow().clone();
        match last {
            Some((_, Ok(noted))) => Ok(Ok(noted)),
            _ => self.note_in_witness().await,
        }
    }

    /// As `note_in_witness`, for a command that must not wait. Gives the reason if the witness lacks something.
    pub(super) async fn witness_objects(&self) -> io::Result<Option<String>> {
        let Some(place) = self.witness() else { return Ok(None) };
        Ok(match timeout(ROUND_WITHIN, self.note_in_witness()).await {
            Ok(verdict) => verdict?.err(),
            Err(_) => Some(match &self.store.machine.roster().witness_wait {
                Some(wait) => wait.notice.clone(),
                None => format!("the witness in {} does not answer", place.folder.display()),
            }),
        })
    }

    /// So that no node serves before it knows of the revocations that only the witness has.
    pub(super) async fn until_witness_was_tried(&self) {
        if self.real_witness().is_some() {
            self.rounds.asked.notify_one();
            let mut tries = self.rounds.was_tried.subscribe();
            let _ = timeout(ROUND_WITHIN, tries.wait_for(|was_tried| *was_tried)).await;
        }
    }

    pub(super) fn note_witness_was_tried(&self) {
        self.rounds.was_tried.send_replace(true);
    }

    /// Gives the reason if it refuses.
    pub(super) async fn give_witness(&self, folder: PathBuf) -> io::Result<Option<String>> {
        if self.is_interim() {
            return Ok(Some("saving waits for voters".into()));
        }
        self.now_ms().await?;
        let (place, present) = (Place { folder, authority: self.life.authority.clone() }, self.witness());
        if let Some(other) = present.as_ref().filter(|it| **it != place) {
            return Ok(Some(format!(
                "the cluster has one, in {}. To move it, stop the cluster, move that folder, and name the new place",
                other.folder.display()
            )));
        }
        let mark = timeout(ANSWER_WITHIN, on_thread(&place, Folder::read)).await;
        let history = self.store.machine.history(Clone::clone);
        let is_new = match mark.unwrap_or_else(|_| Err(io::Error::other("it does not answer"))) {
            Ok(None) => true,
            _ if present.is_some() => false,
            Ok(Some(mark)) if history.restore.is_some() || history.standing(&mark) == Standing::MayNote => {
                true
            }
            Ok(Some(_)) => {
                return Ok(Some("it is another cluster's, or knows of results that this one lacks".into()));
            }
            Err(why) => return Ok(Some(why.to_string())),
        };
        if is_new {
            self.commit(Command::Witness(WitnessChange::Give(place, Era::new()))).await?;
        }
        // The roster then has the outcome.
        self.witness_objects().await.map(|_| None)
    }

    /// Gives the reason if it refuses.
    pub(super) async fn accept_witness_token(
        &self,
        token: u32,
        wait: &WitnessWait,
    ) -> io::Result<Option<String>> {
        if token != wait.token || token == Wait::NO_TOKEN {
            return Ok(Some(format!("that is not the token. Just now, {}", wait.notice)));
        }
        // Several nodes may have been given it.
        if token == self.token_for(wait.found) {
            self.commit(Command::Witness(WitnessChange::Accept { era: Era::new(), found: wait.found }))
                .await?;
            self.rounds.asked.notify_one();
        }
        Ok(None)
    }

    /// It ends the era that it names, so it does nothing if it is left on a command line, even after a rollback.
    fn token_for(&self, found: Option<Era>) -> u32 {
        let named = self.store.machine.history(|it| (it.era(), it.stamp(), found, self.store.cluster.id));
        xxh3_64(&postcard::to_stdvec(&named).expect("numbers have an encoding")) as u32
    }

    /// Every replica looks for a witness that its leader cannot reach, as only that machine's mount may have failed.
    pub(super) async fn look_for_witness(&self) {
        let mut patience = FIRST_PATIENCE;
        loop {
            sleep(CHECK_EVERY).await;
            self.rounds.is_in_reach.store(false, Ordering::Relaxed);
            let Some(place) = self.witness().filter(|_| self.is_witness_away()) else { continue };
            match timeout(patience, on_thread(&place, Folder::is_usable)).await {
                Ok(Ok(true)) => {
                    self.rounds.is_in_reach.store(true, Ordering::Relaxed);
                    patience = FIRST_PATIENCE;
                }
                Ok(_) => {}
                Err(_) => patience *= 2,
            }
        }
    }

    pub(super) fn is_witness_away(&self) -> bool {
        self.store
            .machine
            .roster()
            .witness_wait
            .as_ref()
            .is_some_and(|it| it.found.is_none() && it.token != Wait::NO_TOKEN)
    }

    pub(super) fn reaches_witness(&self) -> bool {
        self.rounds.is_in_reach.load(Ordering::Relaxed)
    }
}

/// Why a round noted nothing.
enum Trouble {
    Away(String),
    Refused(Standing, Era),
    /// Raft has stopped, or another leads.
    Deposed,
}

impl From<io::Error> for Trouble {
    fn from(_: io::Error) -> Self {
        Self::Deposed
    }
}

/// What one term of leadership knows of the witness.
struct Keeper<'a> {
    replica: &'a Replica,
    /// As the last round left it.
    mark: Option<Mark>,
    /// The last era in which it has made a stamp of its own.
    stamped: Option<Era>,
    /// Those that the witness has, as of when the mark was last read.
    revoked: Option<BTreeSet<String>>,
    /// The witness knows that this cluster has answered a client, if it came from a restore.
    is_in_use: bool,
    patience: Duration,
}

impl Keeper<'_> {
    /// False if it should rest before the next.
    async fn take_turn(&mut self, asks: u64) -> io::Result<bool> {
        let replica = self.replica;
        replica.begin_to_serve().await?;
        if let Some(notice) = replica.disagreement() {
            self.publish(Some(WitnessWait::for_disagreement(notice.clone()))).await?;
            replica.rounds.last.send_replace(Some((asks, Err(notice))));
            replica.rounds.was_tried.send_replace(true);
            return Ok(false);
        }
        let Some(place) = replica.witness() else { return self.publish(None).await.map(|()| true) };
        let era = || replica.store.machine.history(|it| it.era());
        let era_before = era();
        let (verdict, wait) = match self.round(&place, asks > 0).await {
            Ok(stamp) => (Some(Ok(stamp)), None),
            Err(Trouble::Deposed) => return Ok(false),
            // A token has come meanwhile.
            Err(_) if era() != era_before => return Ok(false),
            Err(Trouble::Away(why)) => (None, Some(self.away(&place, &why))),
            Err(Trouble::Refused(standing, era)) => {
                let wait = self.refusal(&place, standing, era);
                (Some(Err(wait.notice.clone())), Some(wait))
            }
        };
        let is_well = wait.is_none();
        self.publish(wait).await?;
        replica.rounds.last.send_replace(verdict.map(|it| (asks, it)));
        replica.rounds.was_tried.send_replace(true);
        Ok(is_well)
    }

    async fn round(&mut self, place: &Place, is_asked: bool) -> Result<Stamp, Trouble> {
        let (replica, machine) = (self.replica, &self.replica.store.machine);
        loop {
            let era = || machine.history(|it| it.era());
            let old = match self.mark.take().filter(|it| Some(it.era) == era()) {
                Some(mark) => Some(mark),
                None => self.find_mark(place).await?,
            };
            let present = era();
            if present != old.map(|it| it.era) && present != self.stamped {
                // The history that loses the mark may share every stamp so far.
                replica.commit(Command::stamped(None, None)).await?;
                self.stamped = present;
            }
            let new =
                machine.history(|it| Some(Mark::new(it.era()?, it.stamp()?))).ok_or(Trouble::Deposed)?;
            let noting = move |it: &Folder| old.map_or_else(|| it.create(new), |old| it.swap(old, new));
            if self.call(place, noting).await? {
                if self.revoked.is_none() {
                    let cluster = replica.store.cluster.id;
                    self.call(place, move |it| it.note_served(cluster)).await?;
                }
                let restored_ms = machine.roster().restores.last_ms;
                if is_asked && restored_ms > 0 && !self.is_in_use {
                    self.call(place, move |it| it.note_restore_in_use(restored_ms)).await?;
                    self.is_in_use = true;
                }
                self.share_revoked(place).await?;
                if !machine.history(|it| it.is_settled_at(place)) {
                    replica.commit(Command::Witness(WitnessChange::Noted(place.clone()))).await?;
                }
                (self.mark, self.patience) = (Some(new), FIRST_PATIENCE);
                return Ok(new.stamp);
            }
        }
    }

    /// The mark, if this history may move it. `None` if there is none, and it may make one.
    async fn find_mark(&mut self, place: &Place) -> Result<Option<Mark>, Trouble> {
        let (replica, machine) = (self.replica, &self.replica.store.machine);
        self.revoked = None;
        replica.now_ms().await?;
        // An empty store does not show that the witness is new, as every disk may have been lost.
        if !machine.history(|it| it.has_had_witness()) && self.call(place, Folder::is_blank).await? {
            replica.commit(Command::Witness(WitnessChange::Give(place.clone(), Era::new()))).await?;
        }
        let mark = self.call(place, Folder::read).await?;
        // The mark may be that of a later leader, of which this one has yet to hear.
        replica.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?;
        let history = machine.history(Clone::clone);
        if mark.is_none() && !(history.may_create && self.call(place, Folder::exists).await?) {
            return Err(Trouble::Away("is missing, or is not mounted".into()));
        }
        let mut ends = None;
        let restored_ms = machine.roster().restores.last_ms;
        // One that was made before another, which is in use, has been abandoned.
        if let Some(restore) = history.restore
            && !self.call(place, move |it| it.has_restore_in_use_after(restored_ms)).await?
        {
            let found = mark.map_or_else(Era::new, |it| it.era);
            ends = Some(self.call(place, move |it| it.bind_restore(restore, found)).await?);
        }
        match mark.filter(|it| Some(it.era) != ends).map(|it| (history.standing(&it), it.era)) {
            None | Some((Standing::MayNote, _)) => Ok(mark),
            Some((standing, era)) => {
                // Plain tasks go on, and a rollback must not open them to a revoked credential.
                self.share_revoked(place).await?;
                Err(Trouble::Refused(standing, era))
            }
        }
    }

    async fn share_revoked(&mut self, place: &Place) -> Result<(), Trouble> {
        let roster = self.replica.store.machine.roster();
        if self.revoked.as_ref().is_none_or(|known| !known.is_superset(&roster.revoked)) {
            let stored = roster.revoked.clone();
            let all = self.call(place, move |it| it.share_revoked(&stored)).await?;
            for name in all.difference(&roster.revoked) {
                self.replica.commit(Command::Revoke(name.clone())).await?;
            }
            self.revoked = Some(all);
        }
        Ok(())
    }

    async fn call<T: Send + 'static>(
        &mut self,
        place: &Place,
        call: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Trouble> {
        const HANGS: &str = "does not answer";
        let (replica, era) = (self.replica, || self.replica.store.machine.history(|it| it.era()));
        let (mut answer, began, era_before) = (std::pin::pin!(on_thread(place, call)), Instant::now(), era());
        loop {
            if let Ok(answer) = timeout(ANSWER_WITHIN, &mut answer).await {
                return answer.map_err(|why| Trouble::Away(format!("cannot be used: {why}")));
            }
            // A token says that another folder is in its place.
            if era() != era_before {
                return Err(Trouble::Deposed);
            }
            replica.rounds.last.send_replace(None);
            self.publish(Some(self.away(place, HANGS))).await?;
            replica.rounds.was_tried.send_replace(true);
            if began.elapsed() > self.patience {
                self.patience *= 2;
                return Err(Trouble::Away(HANGS.into()));
            }
        }
    }

    /// Tells every node, through the roster.
    async fn publish(&self, wait: Option<WitnessWait>) -> io::Result<()> {
        if self.replica.store.machine.roster().witness_wait != wait {
            self.replica.commit(Command::Witness(WitnessChange::Wait(wait))).await?;
        }
        Ok(())
    }

    fn away(&self, place: &Place, why: &str) -> WitnessWait {
        let token = self.replica.token_for(None);
        let notice = format!(
            "saving waits, as the witness in {} {why}. Bring it back. If it is new, or lost for good, put an empty \
             folder there, and give up any result that this cluster lacks: hopstep recover --accept-data-loss={token:08x}",
            place.folder.display()
        );
        WitnessWait { notice, token, found: None }
    }

    fn refusal(&self, place: &Place, standing: Standing, era: Era) -> WitnessWait {
        let token = self.replica.token_for(Some(era));
        let why = match standing {
            Standing::RolledBack => {
                "does not match this cluster's store: one of the two was rolled back, or a copy of the cluster has gone on"
            }
            _ => "is another cluster's: a restore, a token or a new founding has replaced one of the two",
        };
        let notice = format!(
            "saved jobs are refused, as the witness in {} {why}. Use the cluster that has the later results. Or go on \
             with this one, and give those up: hopstep recover --accept-data-loss={token:08x}",
            place.folder.display()
        );
        WitnessWait { notice, token, found: Some(era) }
    }
}
