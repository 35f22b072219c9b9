//! What a node says of its tapes. It has no index, which every task would pay for, so each question reads the ring.

use hopstep_protocol::survey::Answer;
use hopstep_protocol::tapes::{Found, Recording, Row, Tape, Wanted, is_among};
use hopstep_protocol::{AUDIT, Identity, Outcome};

use super::store::{Kept, Sequel, Shelf};
use crate::failures::error_in;
use crate::survey::permits;
use crate::{Host, Runtime};

/// In one answer.
const MAX_ROWS: usize = 20_000;
/// Of finished jobs, from all nodes together.
const MAX_JOBS: usize = 10_000;
const WIDTH: usize = 400;
const MAX_SHOWN_REFS: usize = 32;
/// Reading pickles takes the node's thread. So a larger one is shown by its size, as are all past the second limit.
const MAX_SHOWN_BYTES: usize = 64 << 10;
const MAX_READ_BYTES: usize = 16 << 20;

pub(crate) fn answer(rt: &Runtime<impl Host>, asker: &Identity, wanted: &Wanted) -> Answer {
    let is_of_jobs = matches!(wanted, Wanted::Finished | Wanted::Matching(_));
    let sieve = if let Wanted::Matching(filter) = wanted { Some(filter.sieve()) } else { None };
    let may_pass = |kept: &Kept| sieve.as_ref().is_some_and(|sieve| sieve(kept.job, kept.task, kept.labels));
    let is_wanted = |kept: &&Kept| match *wanted {
        _ if kept.sequel == Sequel::Discarded => false,
        // A copy has its original's call and labels, and would be taken for it.
        _ if is_of_jobs && kept.spec.call.options.confined_run().is_some() => false,
        Wanted::Finished => kept.task == kept.job.0,
        Wanted::Matching(ref filter) => may_pass(kept) && filter.keeps_spec(&kept.spec),
        Wanted::Rows(job) | Wanted::Job(job) => kept.job == job,
        Wanted::Parents(job) => kept.job == job && kept.take.as_ref().is_none_or(|it| it.launches > 0),
        Wanted::Maker(id) => {
            let minted = kept.take.as_ref().and_then(|it| it.minted);
            is_among(id.0, kept.task, kept.returns.max(1).into())
                || minted.is_some_and(|(first, count)| is_among(id.0, first, count))
        }
        Wanted::Task(task) => kept.task == task,
    };
    let most = if is_of_jobs { (MAX_JOBS / rt.peers.live.len().max(1)).max(100) } else { MAX_ROWS };
    let mut matching = Vec::new();
    for (user, shelf) in &rt.tapes.store.shelves {
        let mut tapes = shelf.tapes.iter().rev().filter(is_wanted);
        if permits(asker, user) {
            matching.extend(tapes.map(|kept| (shelf, kept)));
        } else if !is_of_jobs && tapes.next().is_some() {
            return Answer::Forbidden(user.clone());
        }
    }
    if let Wanted::Matching(_) = wanted {
        // The sort is stable, so the newest of several attempts stays.
        matching.sort_by_key(|(_, kept)| (kept.job, kept.spec.depth));
        matching.dedup_by_key(|(_, kept)| kept.job);
    }
    let lost = rt.tapes.lost.iter().map(|(name, at)| (name.clone(), rt.now - *at)).collect();
    let retried = matching.iter().filter(|(_, kept)| kept.sequel == Sequel::Retried).take(MAX_ROWS);
    let retried = retried.map(|(_, kept)| (kept.task, kept.attempt)).collect();
    let mut found = Found { lost, retried, ..Found::default() };
    let mut readable = if matches!(wanted, Wanted::Parents(_)) { 0 } else { MAX_READ_BYTES };
    let mut row = |shelf, kept| row(rt, shelf, kept, &mut readable);
    if let Wanted::Task(_) | Wanted::Job(_) = wanted {
        if !matching.is_empty() {
            tracing::info!(target: AUDIT, "{:?} reads the records of {wanted:?}", asker.user);
        }
        matching
            .into_iter()
            .for_each(|(shelf, kept)| add(&mut found.recording, shelf, kept, row(shelf, kept)));
    } else {
        let is_anothers = |(_, kept): &(_, &Kept)| kept.spec.call.options.tenant.user != asker.user;
        if !matches!(wanted, Wanted::Parents(_)) && matching.iter().any(is_anothers) {
            tracing::info!(target: AUDIT, "{:?} lists other users' records: {wanted:?}", asker.user);
        }
        matching.sort_by_key(|(_, kept)| rt.now - kept.ended);
        found.omitted = matching.len().saturating_sub(most) as u64;
        found.rows = matching.into_iter().take(most).map(|(shelf, kept)| row(shelf, kept)).collect();
    }
    Answer::Tapes(Box::new(found))
}

fn outcomes(kept: &Kept) -> &[Outcome] {
    kept.values.get(kept.spec.call.deps.len()..).unwrap_or_default()
}

fn row(rt: &Runtime<impl Host>, shelf: &Shelf, kept: &Kept, readable: &mut usize) -> Row {
    let (call, take) = (&kept.spec.call, kept.take.as_ref());
    let mut show = |pickle: &[u8], how: &dyn Fn(&[u8], usize) -> String| match pickle.len() {
        0 => "<too large to keep>".to_owned(),
        bytes if bytes > MAX_SHOWN_BYTES.min(*readable) => format!("<{bytes} bytes>"),
        bytes => {
            *readable -= bytes;
            how(pickle, WIDTH)
        }
    };
    let deps = call.deps.iter().zip(&kept.values).take(MAX_SHOWN_REFS);
    let deps =
        deps.filter_map(|(id, small)| shelf.values.get(id).map_or(small, |(large, _)| large).payload());
    let given: Vec<_> = deps.map(|value| show(&value.bytes, &hopstep_pickled::summary)).collect();
    let args =
        show(&call.args.bytes, &|pickle, width| hopstep_pickled::arguments_given(pickle, &given, width));
    let results = (0..).zip(outcomes(kept)).map(|(index, outcome)| {
        let large = shelf.values.get(&call.task.result(index)).filter(|_| outcome.is_value());
        match large.map_or(outcome, |(value, _)| value) {
            Outcome::Value(value) => Ok(show(&value.bytes, &hopstep_pickled::summary)),
            error => Err(match (error_in(error), error) {
                (Some(error), _) => format!("{}: {}", error.kind, error.message),
                (None, Outcome::Failed(failure, why)) => format!("{}: {why}", failure.exception_name()),
                (None, _) => "an exception".into(),
            }),
        }
    });
    let outcome = results.collect::<Result<Vec<_>, _>>().map(|mut results| match results.len() {
        0 if kept.returns == 0 => "None".into(),
        0 => "<too large to keep>".into(),
        1 => results.remove(0),
        _ => format!("({})", results.join(", ")),
    });
    let group = shelf.blobs.get(&call.function.group);
    let function = group.and_then(|(blob, _)| blob.functions.get(call.function.index as usize));
    Row {
        task: kept.task,
        job: kept.job,
        depth: kept.spec.depth,
        parent: kept.spec.ancestors().last(),
        minted: take.and_then(|it| it.minted),
        launches: take.map_or(0, |it| it.launches),
        user: call.options.tenant.user.clone(),
        function: function.cloned().unwrap_or_else(|| "a task".into()),
        args,
        outcome,
        attempt: kept.attempt,
        node: rt.name.clone(),
        pid: kept.pid,
        times: take.map(|it| [it.started, it.ended]),
        ages: [rt.now - kept.arrived, rt.now - kept.ended],
        labels: call.options.labels().clone(),
    }
}

fn add(recording: &mut Recording, shelf: &Shelf, kept: &Kept, row: Row) {
    let call = &kept.spec.call;
    for (blob, _) in [call.code, call.function.group].iter().filter_map(|id| shelf.blobs.get(id)) {
        recording.blobs.entry(blob.id).or_insert_with(|| blob.clone());
    }
    recording.values.extend(kept.large.iter().filter_map(|id| Some((*id, shelf.values.get(id)?.0.clone()))));
    recording.tapes.push(Tape {
        row,
        is_whole: kept.is_whole,
        code: call.code,
        function: call.function,
        name: call.options.name.as_deref().map(Into::into),
        env: call.options.process().env.clone(),
        trace: call.options.process().trace.clone(),
        milli_cpus: call.options.milli_cpus,
        returns: kept.returns,
        args: call.args.clone(),
        deps: call.deps.iter().copied().zip(kept.values.iter().cloned()).collect(),
        script: kept.take.as_ref().and_then(|it| it.script.clone()).unwrap_or_default(),
        outcomes: outcomes(kept).to_vec(),
    });
}
