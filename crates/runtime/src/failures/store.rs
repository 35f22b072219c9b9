//! Recent failures, within bounds. Room is made in the largest group, so a flood of one error displaces no other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::survey::{Answer, FailedCall, FailureRow};
use hopstep_protocol::{Filter, Identity, ObjectId, Outcome, TaskId, survey};
use smol_str::SmolStr;

use super::inputs::{Inputs, size_of};
use crate::objects::Replacer;
use crate::survey::permits;

const KEPT_FOR: Duration = Duration::from_secs(24 * 60 * 60);
const MAX_FAILURES: usize = 1000;
/// Of code, arguments and values. One call may take half.
const MAX_INPUT_BYTES: usize = 256 << 20;
/// What a node keeps of that when it has neither memory nor disk.
const LAST_INPUT_BYTES: usize = 1 << 20;
/// What a row takes in an answer besides its text.
const ROW_BYTES: usize = 128;

#[derive(Default)]
pub struct Failures {
    /// By user, function, type of error, and whether it was passed on. None is empty.
    groups: BTreeMap<(SmolStr, String, String, bool), Group>,
    count: usize,
    inputs: Inputs,
    /// No failure is older than `KEPT_FOR` before this time.
    next_expiry: Duration,
}

#[derive(Default)]
struct Group {
    /// Oldest first.
    kept: VecDeque<Kept>,
    /// The sum of its calls' sizes.
    bytes: usize,
}

struct Kept {
    at: Duration,
    row: FailureRow,
    call: Option<Box<FailedCall>>,
}

impl Kept {
    fn row(&self, now: Duration) -> FailureRow {
        FailureRow { age: now - self.at, ..self.row.clone() }
    }
}

impl Group {
    fn drop_call(&mut self, index: usize, inputs: &mut Inputs) {
        if let Some(call) = self.kept[index].call.take() {
            self.bytes -= size_of(&call);
            inputs.remove(&call);
        }
    }

    fn drop_oldest(&mut self, inputs: &mut Inputs) {
        self.drop_call(0, inputs);
        self.kept.pop_front();
    }
}

impl Failures {
    pub fn keep(&mut self, row: FailureRow, call: Option<FailedCall>, now: Duration) {
        let mut call = call.filter(|call| size_of(call) <= MAX_INPUT_BYTES / 2).map(Box::new);
        let key = (row.user.clone(), row.function.clone(), row.kind.clone(), row.is_passed_on);
        let group = self.groups.entry(key).or_default();
        if let Some(call) = &mut call {
            self.inputs.add(call);
            group.bytes += size_of(call);
        }
        group.kept.push_back(Kept { at: now, row, call });
        self.count += 1;
        if self.count > MAX_FAILURES {
            let age = |group: &Group| now - group.kept[0].at;
            let largest = self.groups.values_mut().max_by_key(|group| (group.kept.len(), age(group)));
            largest.expect("there are failures").drop_oldest(&mut self.inputs);
            self.count -= 1;
            self.groups.retain(|_, group| !group.kept.is_empty());
        }
        self.shrink_to(MAX_INPUT_BYTES);
    }

    pub fn replace_held(&mut self, held: &mut Replacer) {
        self.inputs.replace_held(held);
        for call in self.groups.values_mut().flat_map(|group| &mut group.kept).flat_map(|kept| &mut kept.call)
        {
            held.in_bytes(&mut call.call.args.bytes);
            call.blobs.iter_mut().for_each(|blob| held.in_bytes(&mut blob.bytes));
            call.objects.iter_mut().for_each(|(_, value)| held.in_outcome(value));
        }
    }

    /// The failures stay listed. False if there was little to drop.
    pub fn drop_inputs(&mut self) -> bool {
        let before = self.inputs.bytes;
        self.shrink_to(LAST_INPUT_BYTES);
        self.inputs.bytes < before
    }

    fn shrink_to(&mut self, bytes: usize) {
        while self.inputs.bytes > bytes {
            let group = self.groups.values_mut().max_by_key(|group| group.bytes).expect("there are failures");
            let oldest = group.kept.iter().position(|kept| kept.call.is_some());
            group.drop_call(oldest.expect("only calls take bytes"), &mut self.inputs);
        }
    }

    /// It sets no timer, as a node takes a turn every second anyway.
    #[inline]
    pub fn expire(&mut self, now: Duration) {
        if now >= self.next_expiry {
            self.drop_old(now);
        }
    }

    #[cold]
    fn drop_old(&mut self, now: Duration) {
        for group in self.groups.values_mut() {
            while group.kept.front().is_some_and(|kept| now - kept.at >= KEPT_FOR) {
                group.drop_oldest(&mut self.inputs);
                self.count -= 1;
            }
        }
        self.groups.retain(|_, group| !group.kept.is_empty());
        let oldest = self.groups.values().map(|group| group.kept[0].at).min();
        self.next_expiry = oldest.unwrap_or(now).saturating_add(KEPT_FOR);
    }

    /// The newest of each group, then the next newest, and so on until `bytes` are used.
    pub fn list(
        &self,
        asker: &Identity,
        filter: &Filter,
        mut bytes: usize,
        now: Duration,
    ) -> survey::Failures {
        let listed = self.groups.iter().filter(|((.., is_passed_on), _)| !is_passed_on);
        let all = listed.flat_map(|(_, group)| group.kept.iter().rev().enumerate());
        let found = all.filter(|(_, Kept { row, .. })| filter.keeps_task(row.job, row.task, &row.labels));
        let (mut visible, hidden): (Vec<_>, Vec<_>) = found.partition(|(_, it)| permits(asker, &it.row.user));
        visible.sort_by_key(|(rank, kept)| (*rank, now - kept.at));
        let fitting = visible.iter().take_while(|(_, Kept { row, .. })| {
            let size = ROW_BYTES
                + row.args.len()
                + row.message.len()
                + row.traceback.len()
                + row.labels.heap_bytes();
            let left = bytes.saturating_sub(size);
            std::mem::replace(&mut bytes, left) > 0
        });
        let rows: Vec<_> = fitting.map(|(_, kept)| kept.row(now)).collect();
        let omitted = visible.len() - rows.len();
        survey::Failures { rows, omitted: omitted as u64, hidden: hidden.len() as u64 }
    }

    pub fn row(&self, asker: &Identity, task: TaskId, now: Duration) -> Answer {
        let rows = |kept: &Kept| survey::Failures { rows: vec![kept.row(now)], ..Default::default() };
        self.find(asker, task).map_or_else(|refusal| refusal, |kept| Answer::Failures(rows(kept)))
    }

    pub fn call(&self, asker: &Identity, task: TaskId) -> Answer {
        let call = |kept: &Kept| kept.call.clone().map_or(Answer::NotKept, Answer::FailedCall);
        self.find(asker, task).map_or_else(|refusal| refusal, call)
    }

    /// Those of the refs' values that are kept with a failure that the asker may see.
    pub fn values(&self, asker: &Identity, refs: &[ObjectId]) -> BTreeMap<ObjectId, Outcome> {
        let refs: BTreeSet<_> = refs.iter().collect();
        let groups = self.groups.iter().filter(|((user, ..), _)| permits(asker, user));
        let calls = groups.flat_map(|(_, group)| &group.kept).flat_map(|kept| &kept.call);
        calls.flat_map(|call| &call.objects).filter(|(id, _)| refs.contains(id)).cloned().collect()
    }

    /// The task's last failure here.
    fn find(&self, asker: &Identity, task: TaskId) -> Result<&Kept, Answer> {
        let all = self.groups.values().flat_map(|group| &group.kept);
        let kept =
            all.filter(|kept| kept.row.task == task).max_by_key(|kept| kept.at).ok_or(Answer::Unknown)?;
        if permits(asker, &kept.row.user) { Ok(kept) } else { Err(Answer::Forbidden(kept.row.user.clone())) }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use hopstep_protocol::{BlobId, Call, Function, JobId, Options, Payload, Role};

    use super::*;

    fn task(serial: u64) -> TaskId {
        TaskId { origin: 1, serial }
    }

    fn ada() -> Identity {
        Identity { user: "ada".into(), role: Role::Engineer }
    }

    /// A failure at second `serial`, of a call that takes the value with this number and size.
    fn fail(failures: &mut Failures, serial: u64, kind: &str, (value, size): (u64, usize)) {
        let row = FailureRow {
            task: task(serial),
            job: JobId(task(serial)),
            user: "ada".into(),
            function: "price".into(),
            args: String::new(),
            labels: Default::default(),
            attempt: 1,
            is_retried: false,
            is_passed_on: false,
            age: Duration::ZERO,
            kind: kind.into(),
            message: String::new(),
            traceback: String::new(),
        };
        let (id, code) = (task(value).result(0), BlobId([0; 16]));
        let (function, options) = (Function { group: code, index: 0 }, Options::default());
        let call = Call { task: row.task, code, function, args: Payload::default(), deps: vec![id], options };
        let objects = vec![(id, Outcome::Value(Payload { bytes: Bytes::from(vec![0; size]), refs: vec![] }))];
        let call = FailedCall { call, attempt: 1, blobs: Vec::new(), objects };
        failures.keep(row, Some(call), Duration::from_secs(serial));
    }

    fn is_replayable(failures: &Failures, serial: u64) -> bool {
        matches!(failures.call(&ada(), task(serial)), Answer::FailedCall(_))
    }

    #[test]
    fn a_flood_of_one_error_displaces_only_its_own_oldest() {
        let mut failures = Failures::default();
        fail(&mut failures, 0, "Rare", (0, 1000));
        (1..=5000).for_each(|serial| fail(&mut failures, serial, "Common", (serial, 1 << 20)));
        assert!(failures.count == MAX_FAILURES && failures.inputs.bytes <= MAX_INPUT_BYTES);
        assert!(is_replayable(&failures, 0) && is_replayable(&failures, 5000));
        assert!(matches!(failures.call(&ada(), task(4500)), Answer::NotKept));
        assert!(matches!(failures.call(&ada(), task(1)), Answer::Unknown));
        let listed = failures.list(&ada(), &Filter::default(), 2 * ROW_BYTES, Duration::from_secs(5000));
        assert_eq!(listed.rows.iter().map(|row| row.task.serial).collect::<Vec<_>>(), [5000, 0]);
        assert_eq!(listed.omitted, 998);
    }

    #[test]
    fn a_shared_value_counts_once_and_all_is_freed_in_time() {
        let mut failures = Failures::default();
        (0..20).for_each(|serial| fail(&mut failures, serial, "Common", (99, 100 << 20)));
        fail(&mut failures, 20, "Common", (20, 200 << 20));
        assert!((0..20).all(|serial| is_replayable(&failures, serial)) && !is_replayable(&failures, 20));
        failures.expire(KEPT_FOR + Duration::from_secs(9));
        assert!(!is_replayable(&failures, 9) && is_replayable(&failures, 10));
        failures.expire(2 * KEPT_FOR);
        assert_eq!((failures.count, failures.inputs.bytes, failures.groups.len()), (0, 0, 0));
    }
}
