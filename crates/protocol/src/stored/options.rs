//! A call's options, as each format has held them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Stored, form};
use crate::limits::{MAX_RETURNS, at_most};
use crate::{self as live, Affinity, JobId, PeerId, TaskId, Ticket};

#[derive(Serialize, Deserialize)]
pub struct Options {
    max_retries: u32,
    retry_exceptions: Option<Bytes>,
    #[serde(deserialize_with = "at_most::<MAX_RETURNS, _>")]
    returns: u32,
    milli_cpus: u32,
    rest: Rest,
    node: Option<Box<str>>,
    name: Option<Box<str>>,
    timeout: Option<Duration>,
}

/// Format 1 has the flag `spread` here, whose two encodings are those of the first two variants.
#[derive(Serialize, Deserialize)]
enum Rest {
    Format1,
    Format1Spread,
    Format2(Format2),
    Format2WithOrigin(Format2, Vec<Ancestor>),
    Format4WithDeadline(Format2, Option<Vec<Ancestor>>, Duration),
    Format7WithBeginning(Format2, Option<Vec<Ancestor>>, Option<Duration>, u64),
    Format8(Format2, Option<Vec<Ancestor>>, Option<Duration>, Vec<Field>),
}

/// What a call has beyond format 4's options. A later format adds its variants at the end.
#[derive(Serialize, Deserialize)]
enum Field {
    BeganAt(u64),
    Resources(BTreeMap<String, u64>),
    Trace(BTreeMap<String, String>),
    Joins,
    /// From format 9.
    Labels(BTreeMap<String, String>),
    /// From format 10.
    SoftAffinity,
    HardAffinity,
}

#[derive(Default, Serialize, Deserialize)]
struct Format2 {
    spread: bool,
    process: Option<ProcessOptions>,
    /// Little-endian.
    client: [u8; 8],
    user: SmolStr,
    flags: u8,
}

const IS_LOW: u8 = 1;
/// From format 3.
const IS_ENGINEER: u8 = 2;
/// From format 8, the next two bits are a `Taping`.
const TAPING: u8 = 4;

#[derive(Serialize, Deserialize)]
pub struct ProcessOptions {
    shared: bool,
    memory: u64,
    max_calls: u32,
    env: BTreeMap<String, String>,
}

/// Its resources, trace context, labels and affinity are in `Rest`.
impl Stored for live::ProcessOptions {
    type Form = ProcessOptions;

    fn store(&self) -> ProcessOptions {
        let Self {
            shared,
            memory,
            max_calls,
            env,
            resources: _,
            actor: _,
            trace: _,
            labels: _,
            confined: _,
            replay_of: _,
            affinity: _,
        } = self.clone();
        ProcessOptions { shared, memory, max_calls, env }
    }

    fn load(ProcessOptions { shared, memory, max_calls, env }: ProcessOptions) -> Self {
        Self { shared, memory, max_calls, env, ..Self::default() }
    }
}

form!(struct Ancestor of live::Ancestor {
    job: JobId,
    task: TaskId,
    depth: u32,
    attempt: (PeerId, Ticket),
    number: u32,
    submitted: Option<Submission>,
});

form!(struct Submission of live::Submission { function: SmolStr, turn: u32 });

impl Stored for live::Options {
    type Form = Options;

    fn store(&self) -> Options {
        let Self {
            max_retries,
            retry_exceptions,
            returns,
            milli_cpus,
            spread,
            node,
            name,
            timeout,
            deadline,
            process,
            tenant,
            origin,
        } = self.clone();
        let added = Format2 {
            spread,
            process: process.map(|process| process.store()),
            client: tenant.client.to_le_bytes(),
            user: tenant.user,
            flags: IS_LOW * u8::from(tenant.is_low)
                + IS_ENGINEER * u8::from(tenant.is_engineer)
                + TAPING * tenant.taping as u8,
        };
        let live::ProcessOptions { resources, trace, labels, affinity, .. } = self.process().clone();
        let mut fields = Vec::from_iter((tenant.began_at > 0).then_some(Field::BeganAt(tenant.began_at)));
        fields.extend((!resources.is_empty()).then_some(Field::Resources(resources)));
        fields.extend((!trace.is_empty()).then_some(Field::Trace(trace)));
        fields.extend(tenant.joins.then_some(Field::Joins));
        fields.extend((!labels.is_empty()).then(|| Field::Labels(labels.to_map())));
        fields.extend(
            affinity.map(|it| if it == Affinity::Hard { Field::HardAffinity } else { Field::SoftAffinity }),
        );
        let rest = match (origin.map(|origin| origin.0.store()), deadline) {
            (line, deadline) if !fields.is_empty() => Rest::Format8(added, line, deadline, fields),
            (None, None) => Rest::Format2(added),
            (Some(line), None) => Rest::Format2WithOrigin(added, line),
            (line, Some(deadline)) => Rest::Format4WithDeadline(added, line, deadline),
        };
        Options { max_retries, retry_exceptions, returns, milli_cpus, rest, node, name, timeout }
    }

    fn load(form: Options) -> Self {
        let Options { max_retries, retry_exceptions, returns, milli_cpus, rest, node, name, timeout } = form;
        let (Format2 { spread, process, client, user, flags }, line, deadline, fields) = match rest {
            Rest::Format1 => (Format2::default(), None, None, vec![]),
            Rest::Format1Spread => (Format2 { spread: true, ..Format2::default() }, None, None, vec![]),
            Rest::Format2(added) => (added, None, None, vec![]),
            Rest::Format2WithOrigin(added, line) => (added, Some(line), None, vec![]),
            Rest::Format4WithDeadline(added, line, deadline) => (added, line, Some(deadline), vec![]),
            Rest::Format7WithBeginning(added, line, deadline, number) => {
                (added, line, deadline, vec![Field::BeganAt(number)])
            }
            Rest::Format8(added, line, deadline, fields) => (added, line, deadline, fields),
        };
        let (mut began_at, mut resources, mut trace, mut joins, mut labels, mut affinity) =
            Default::default();
        for field in fields {
            match field {
                Field::BeganAt(number) => began_at = number,
                Field::Resources(wanted) => resources = wanted,
                Field::Trace(headers) => trace = headers,
                Field::Joins => joins = true,
                Field::SoftAffinity => affinity = Some(Affinity::Soft),
                Field::HardAffinity => affinity = Some(Affinity::Hard),
                Field::Labels(all) => {
                    let pairs = all.iter().map(|(key, value)| (key.as_str(), value.as_str()));
                    labels = live::Labels::new(pairs).unwrap_or_default();
                }
            }
        }
        let origin = line.map(|line| live::Origin(Stored::load(line)).into());
        let process = process.map(|process| {
            Box::new(live::ProcessOptions { resources, trace, labels, affinity, ..Stored::load(process) })
        });
        let (is_low, is_engineer) = (flags & IS_LOW != 0, flags & IS_ENGINEER != 0);
        let taping = crate::tapes::Taping::from_bits(flags / TAPING);
        let client = u64::from_le_bytes(client);
        let tenant =
            live::Tenant { client, user, is_low, is_engineer, began_at, taping, is_for_actor: false, joins };
        Self {
            max_retries,
            retry_exceptions,
            returns,
            milli_cpus,
            spread,
            node,
            name,
            timeout,
            deadline,
            process,
            tenant,
            origin,
        }
    }
}
