//! How a call is to be run, and for whom.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::actors::{Life, Part, Resources};
use crate::limits::{MAX_RETURNS, at_most};
use crate::tapes::Taping;
use crate::{Labels, Origin};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    /// `u32::MAX` never gives up.
    pub max_retries: u32,
    /// Which exceptions to retry. Only workers read it.
    pub retry_exceptions: Option<Bytes>,
    #[serde(deserialize_with = "at_most::<MAX_RETURNS, _>")]
    pub returns: u32,
    /// Thousandths of a slot.
    pub milli_cpus: u32,
    pub spread: bool,
    pub node: Option<Box<str>>,
    pub name: Option<Box<str>>,
    pub timeout: Option<Duration>,
    /// From its launch. What is left of it, or of an ancestor's, travels in `Haste`.
    pub deadline: Option<Duration>,
    /// `None` for the defaults, which is nearly always.
    #[serde(with = "encoded_process")]
    pub process: Option<Box<ProcessOptions>>,
    /// The runtime that takes the launch sets this.
    pub tenant: Tenant,
    /// And this.
    pub origin: Option<Arc<Origin>>,
}

/// What a task asks of the process that runs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessOptions {
    /// Other such tasks of its client may run there while it waits.
    pub shared: bool,
    /// Bytes to reserve on the node.
    pub memory: u64,
    /// The process ends after this many calls of the function. 0 is no limit.
    pub max_calls: u32,
    pub env: BTreeMap<String, String>,
    pub resources: Resources,
    /// It is never stored.
    pub actor: Option<Part>,
    /// The W3C headers of its launcher's trace context.
    pub trace: BTreeMap<String, String>,
    /// Set for a copy or a reopened record, and all that it launches. It is never stored.
    pub confined: Option<Confinement>,
    /// Set for a replay, and all that it launches: its original's client and user. It is never stored.
    pub replay_of: Option<Box<(u64, SmolStr)>>,
    /// Set if `Options::node` is from a scheduling strategy.
    pub affinity: Option<Affinity>,
    /// With the inherited ones, once it is launched. `encoded_process` sends them.
    #[serde(skip)]
    pub labels: Labels,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Affinity {
    Soft,
    /// The task is refused if its node is lost.
    Hard,
}

/// Work that must change nothing outside itself (journal/2660).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confinement {
    /// A client's tasks that have the same see each other's writes.
    pub run: u64,
    /// The client and the user whose actors' names it knows: its original's.
    pub namer: Option<(u64, SmolStr)>,
    /// The actors that it is known to have made. A call of any other is an effect.
    pub own_actors: Vec<crate::TaskId>,
}

impl Confinement {
    /// In the error of a task whose worker could not be confined, after the node's name.
    pub const REFUSAL: &str = "cannot confine a copy or a record, which needs seccomp and Linux 5.14";

    pub fn of(job: crate::JobId) -> Self {
        Self { run: job.0.serial, namer: None, own_actors: Vec::new() }
    }
}

/// A call with no labels has no byte for them, and one that has only labels has none for the other fields.
mod encoded_process {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Encoded<P, L> {
        Default,
        Unlabelled(P),
        OnlyLabels(L),
        Labelled(P, L),
    }

    #[inline]
    pub fn serialize<S: Serializer>(process: &Option<Box<ProcessOptions>>, to: S) -> Result<S::Ok, S::Error> {
        let encoded = match process {
            None => Encoded::Default,
            Some(it) if it.labels.is_empty() => Encoded::Unlabelled(it),
            Some(it) if **it == ProcessOptions { labels: it.labels.clone(), ..Default::default() } => {
                Encoded::OnlyLabels(&it.labels)
            }
            Some(it) => Encoded::Labelled(it, &it.labels),
        };
        encoded.serialize(to)
    }

    #[inline]
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Box<ProcessOptions>>, D::Error> {
        let (mut process, labels) = match Encoded::<Box<ProcessOptions>, _>::deserialize(from)? {
            Encoded::Default => return Ok(None),
            Encoded::Unlabelled(process) => return Ok(Some(process)),
            Encoded::OnlyLabels(labels) => (Box::default(), labels),
            Encoded::Labelled(process, labels) => (process, labels),
        };
        process.labels = labels;
        Ok(Some(process))
    }
}

/// Whose work a task is. Processes are kept apart by it, and slots are shared by it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedTenant", into = "EncodedTenant")]
pub struct Tenant {
    /// The id of the client that began the job, or submitted it.
    pub client: u64,
    pub user: SmolStr,
    /// It takes only what the others leave.
    pub is_low: bool,
    /// That client's role allows it only its own user's results.
    pub is_engineer: bool,
    /// For a saved job, the latest `Member::number` as it was submitted, or 0 if its release did not say.
    pub began_at: u64,
    /// Whether the work is recorded.
    pub taping: Taping,
    /// It is an actor's work, or was launched below one.
    pub is_for_actor: bool,
    /// It was saved by format 8 or later. See `Spec::joins`.
    pub joins: bool,
}

#[derive(Serialize, Deserialize)]
struct EncodedTenant {
    #[serde(with = "crate::wire::word")]
    client: u64,
    user: SmolStr,
    flags: u8,
    began_at: u64,
}

impl From<Tenant> for EncodedTenant {
    fn from(
        Tenant { client, user, is_low, is_engineer, taping, is_for_actor, began_at, joins }: Tenant,
    ) -> Self {
        let flags = u8::from(is_low) | u8::from(is_engineer) << 1 | (taping as u8) << 2;
        Self { client, user, flags: flags | u8::from(is_for_actor) << 4 | u8::from(joins) << 5, began_at }
    }
}

impl From<EncodedTenant> for Tenant {
    fn from(EncodedTenant { client, user, flags, began_at }: EncodedTenant) -> Self {
        Self {
            client,
            user,
            began_at,
            is_low: flags & 1 != 0,
            is_engineer: flags & 2 != 0,
            taping: Taping::from_bits(flags >> 2),
            is_for_actor: flags & 16 != 0,
            joins: flags & 32 != 0,
        }
    }
}

static DEFAULT_PROCESS: ProcessOptions = ProcessOptions {
    shared: false,
    memory: 0,
    max_calls: 0,
    env: BTreeMap::new(),
    resources: Resources::new(),
    actor: None,
    trace: BTreeMap::new(),
    confined: None,
    replay_of: None,
    affinity: None,
    labels: Labels::NONE,
};

impl Options {
    pub fn process(&self) -> &ProcessOptions {
        self.process.as_deref().unwrap_or(&DEFAULT_PROCESS)
    }

    #[inline]
    pub fn labels(&self) -> &Labels {
        &self.process().labels
    }

    #[inline]
    pub fn confined_run(&self) -> Option<u64> {
        Some(self.process.as_ref()?.confined.as_ref()?.run)
    }

    /// The client and the user in whose namespace it looks for actors. A kept file can name anybody, so only the role
    /// of the copy's own user opens another's.
    pub fn namer(&self) -> (u64, SmolStr) {
        let Tenant { client, user, is_engineer, .. } = &self.tenant;
        match self.process().confined.as_ref().and_then(|it| it.namer.clone()) {
            Some((client, _)) if *is_engineer => (client, user.clone()),
            Some(original) => original,
            None => self.process().replay_of.as_deref().cloned().unwrap_or_else(|| (*client, user.clone())),
        }
    }

    /// The user whose actor has a name in this namespace. What a replay names in its default one is its own.
    pub fn user_of_names_in(&self, namespace: &str) -> SmolStr {
        let is_own = self.confined_run().is_none() && namespace == format!("{:016x}", self.tenant.client);
        if is_own { self.tenant.user.clone() } else { self.namer().1 }
    }

    /// Its effects must be told from any other task's, so it shares no process. It reserves no memory.
    pub fn confine(&mut self, confinement: Confinement) {
        self.change_process(|it| (it.confined, it.shared, it.memory) = (Some(confinement), false, 0));
    }

    pub fn set_labels(&mut self, labels: Labels) {
        self.change_process(|process| process.labels = labels);
    }

    #[inline]
    pub fn actor(&self) -> Option<&Part> {
        self.process.as_ref()?.actor.as_ref()
    }

    #[inline]
    pub fn life(&self) -> Option<&Life> {
        if let Part::Life(life) = self.actor()? { Some(life) } else { None }
    }

    /// The actor whose method is called.
    #[inline]
    pub fn callee(&self) -> Option<crate::TaskId> {
        if let Part::Method(actor) = self.actor()? { Some(*actor) } else { None }
    }

    pub fn change_process(&mut self, change: impl FnOnce(&mut ProcessOptions)) {
        change(self.process.get_or_insert_default());
        self.process.take_if(|process| **process == DEFAULT_PROCESS);
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            max_retries: 3,
            retry_exceptions: None,
            returns: 1,
            milli_cpus: 1000,
            spread: false,
            node: None,
            name: None,
            timeout: None,
            deadline: None,
            process: None,
            tenant: Tenant::default(),
            origin: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored::Stored;
    use crate::wire::{decode_one, encode_one};

    #[test]
    fn labels_are_sent_and_stored_and_cost_only_their_own_bytes() {
        let mut reserving = Options::default();
        reserving.change_process(|process| process.memory = 1);
        let as_option = encode_one(&reserving.process).len() - 1;
        assert_eq!(encode_one(&reserving).len(), encode_one(&Options::default()).len() + as_option);
        for plain in [Options::default(), reserving] {
            let mut labelled = plain.clone();
            labelled.set_labels(Labels::new([("order", "O-17")]).unwrap());
            assert_eq!(encode_one(&labelled).len(), encode_one(&plain).len() + "orderO-17".len() + 3);
            assert_eq!(decode_one::<Options>(&encode_one(&labelled)).unwrap(), labelled);
            assert_eq!(Options::load(decode_one(&encode_one(&labelled.store())).unwrap()), labelled);
            labelled.set_labels(Labels::NONE);
            assert_eq!(labelled, plain);
        }
    }

    #[test]
    fn both_formats_open() {
        let spread = Options { spread: true, node: Some("n".into()), ..Options::default() };
        assert_eq!(Options::load(decode_one(&[3, 0, 1, 0xe8, 7, 1, 1, 1, b'n', 0, 0]).unwrap()), spread);
        let mut full = Options {
            tenant: Tenant {
                joins: true,
                client: 7,
                user: "ada".into(),
                is_low: true,
                began_at: 0,
                is_engineer: true,
                is_for_actor: false,
                taping: Taping::On,
            },
            ..spread
        };
        full.change_process(|process| process.memory = 1 << 40);
        assert_eq!(Options::load(decode_one(&encode_one(&full.store())).unwrap()), full);
        full.origin = Some(Arc::default());
        assert_eq!(Options::load(decode_one(&encode_one(&full.store())).unwrap()), full);
        full.change_process(|process| process.trace = [("baggage".into(), "a=b".into())].into());
        assert_eq!(Options::load(decode_one(&encode_one(&full.store())).unwrap()), full);
        full.change_process(|process| process.trace.clear());
        full.deadline = Some(Duration::from_millis(1500));
        assert_eq!(Options::load(decode_one(&encode_one(&full.store())).unwrap()), full);
        full.tenant.began_at = 9;
        assert_eq!(Options::load(decode_one(&encode_one(&full.store())).unwrap()), full);
    }
}
