//! Sends a worker's records. Its forked children have no link to the node, so they leave theirs in a file.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Once, OnceLock};

use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{JobId, Ticket, wire};
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{FallocateFlags, MemfdFlags, OFlags, fallocate, fcntl_setfl, memfd_create};

use crate::worker::ending::spawn_without_signals;
use crate::worker::{Attempt, Worker, attempts};

/// The attempt, its job, and the record.
type Entry = (Ticket, JobId, String);

static SPOOL: OnceLock<Spool> = OnceLock::new();
static WATCHING: Once = Once::new();

struct Spool {
    file: File,
    inode: u64,
    /// A child writes to it after each record.
    bell: File,
    worker: u32,
    taken_bytes: Mutex<u64>,
    /// A record of an exit handler, or of a thread that has no task, goes to its client.
    last_task: Mutex<Option<(Ticket, JobId)>>,
}

/// In a worker.
#[pyfunction]
pub fn expect_forked_records() -> io::Result<()> {
    let file = File::from(memfd_create("hopstep-records", MemfdFlags::CLOEXEC)?);
    fcntl_setfl(&file, OFlags::APPEND)?;
    let (inode, bell) = (file.metadata()?.ino(), File::from(eventfd(0, EventfdFlags::CLOEXEC)?));
    let (taken_bytes, last_task) = (Mutex::new(0), Mutex::new(task_of_this_thread()));
    _ = SPOOL.set(Spool { file, inode, bell, worker: std::process::id(), taken_bytes, last_task });
    Ok(())
}

/// In a worker that has forked, as the child may outlive its task.
#[pyfunction]
pub fn watch_forked_records() {
    let Some((spool, worker)) = SPOOL.get().filter(|it| it.worker == std::process::id()).zip(Worker::get())
    else {
        return;
    };
    WATCHING.call_once(|| {
        // With no thread, they still go as a task ends.
        _ = spawn_without_signals(move || {
            while (&spool.bell).read_exact(&mut [0; 8]).is_ok() {
                spool.drain(worker);
            }
        });
    });
}

/// In a worker's child, unless that has closed its descriptors.
pub fn of_parent() -> Option<&'static File> {
    let spool = SPOOL.get().filter(|it| it.worker != std::process::id())?;
    (spool.file.metadata().ok()?.ino() == spool.inode).then_some(&spool.file)
}

fn task_of_this_thread() -> Option<(Ticket, JobId)> {
    attempts::of_this_thread().map(|it| (it.ticket, it.job))
}

/// `call` is the one that an actor is serving, if the record is to take the way of its answer.
pub fn send(text: String, call: Option<(Ticket, JobId)>) -> io::Result<()> {
    let Some((spool, worker)) = SPOOL.get().zip(Worker::get()) else { return Ok(()) };
    // Python's lock is held, so no thread had this one at a fork.
    let Some((ticket, job)) = call.or_else(task_of_this_thread).or(*spool.last_task.lock()) else {
        return Ok(());
    };
    if let Some(mut file) = of_parent() {
        let entry = wire::encode_one::<Entry>(&(ticket, job, text));
        file.write_all(&[&entry.len().to_ne_bytes()[..], &entry].concat())?;
        (&spool.bell).write_all(&1u64.to_ne_bytes())?;
    } else if spool.worker == std::process::id() {
        pass_on(worker, (ticket, job, text));
    }
    Ok(())
}

fn pass_on(worker: &Worker, (by, job, text): Entry) {
    worker.send(&FromWorker::Record { by, job, text });
}

/// Its children's records come before its result.
#[inline]
pub fn end_task(worker: &Worker, attempt: &Attempt) {
    let Some(spool) = SPOOL.get() else { return };
    *spool.last_task.lock() = Some((attempt.ticket, attempt.job));
    if WATCHING.is_completed() {
        spool.drain(worker);
    }
}

impl Spool {
    fn drain(&self, worker: &Worker) -> Option<()> {
        let mut taken = self.taken_bytes.lock();
        let found = self.file.metadata().ok().filter(|it| it.ino() == self.inode)?;
        let mut bytes = vec![0; found.len().checked_sub(*taken)? as usize];
        self.file.read_exact_at(&mut bytes, *taken).ok()?;
        let mut rest = &bytes[..];
        while let Some((entry, after)) = rest
            .split_first_chunk()
            .and_then(|(size, rest)| rest.split_at_checked(usize::from_ne_bytes(*size)))
        {
            wire::decode_one(entry).into_iter().for_each(|entry| pass_on(worker, entry));
            rest = after;
        }
        *taken += (bytes.len() - rest.len()) as u64;
        fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, *taken).ok()
    }
}
