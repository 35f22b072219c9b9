//! Reads a running worker's frames out of its memory, with py-spy. It sends no signal, and stops nothing.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow};
use hopstep_protocol::Ticket;
use hopstep_protocol::stacks::{Frame, Parameter, Stack};
use hopstep_ring::Seats;
use py_spy::config::LockingStrategy;
use py_spy::{Config, PythonSpy};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{is_runpy, without_worker};

/// Frames that come and go during a read can spoil it.
const TRIES: usize = 8;
const MAX_SPIES: usize = 32;
const MAX_OTHER_THREADS: usize = 64;

pub struct Target {
    pub pid: i32,
    pub is_shared: bool,
    pub seats: Seats,
}

pub type Reading = FxHashMap<Ticket, Stack>;
/// Each thread's frames, and the parameters of each.
type Threads = FxHashMap<u64, (Vec<Frame>, Vec<Vec<Parameter>>)>;

#[derive(Default)]
pub struct Reader {
    /// By fork server. Making one parses Python's symbols, and a server's workers all have its addresses.
    spies: FxHashMap<i32, PythonSpy>,
}

impl Reader {
    pub fn prepare(&mut self, pid: i32) {
        if let Some(server) = parent_of(pid).filter(|server| !self.spies.contains_key(server))
            && let Ok(spy) = spy_on(server)
        {
            self.keep(server, spy);
        }
    }

    fn keep(&mut self, server: i32, spy: PythonSpy) {
        if self.spies.len() == MAX_SPIES {
            self.spies.clear();
        }
        self.spies.insert(server, spy);
    }

    /// The stack of each attempt that ran throughout the read.
    pub fn read(&mut self, target: &Target, wants_parameters: bool) -> Result<Reading, String> {
        let before = target.seats.running();
        // The bytes are a task's, and may be anything.
        let threads = catch_unwind(AssertUnwindSafe(|| self.threads(target, wants_parameters)));
        let threads = threads.unwrap_or_else(|_| Err(anyhow!("its frames make no sense")));
        let after: FxHashSet<_> = target.seats.running().iter().map(|it| it.ticket).collect();
        let mut threads = threads.map_err(|error| format!("its process cannot be read: {error:#}"))?;
        let stacks = before.into_iter().filter(|it| after.contains(&it.ticket)).map(|seated| {
            let (frames, parameters) = threads.remove(&seated.thread).unwrap_or_default();
            let frames = without_worker(frames);
            let parameters = parameters.into_iter().take(frames.len()).next_back().unwrap_or_default();
            let others = if target.is_shared { Threads::default() } else { std::mem::take(&mut threads) };
            let others = others.into_values().map(|it| it.0).filter(|frames| !frames.is_empty());
            let mut threads: Vec<_> = others.take(MAX_OTHER_THREADS).collect();
            threads.sort();
            (seated.ticket, Stack { frames, threads, parameters })
        });
        Ok(stacks.collect())
    }

    fn threads(
        &mut self,
        &Target { pid, is_shared, .. }: &Target,
        wants_parameters: bool,
    ) -> Result<Threads> {
        let server = parent_of(pid).context("it has ended")?;
        // One that fails is not put back, as its server's pid may be another's by now.
        let mut spy = self.spies.remove(&server).map_or_else(|| spy_on(server), Ok)?;
        (spy.pid, spy.process) = (pid, remoteprocess::Process::new(pid)?);
        spy.config.dump_locals = wants_parameters.into();
        // A generator that yields during the read has no caller, so the chain stops short.
        let is_whole = |all: &Threads| is_shared || all.values().any(|it| it.0.last().is_some_and(is_runpy));
        let mut threads = sample(&mut spy);
        for _ in 1..TRIES {
            if !threads.as_ref().is_ok_and(is_whole) {
                threads = sample(&mut spy).or(threads);
            }
        }
        threads.inspect(|_| self.keep(server, spy))
    }
}

fn spy_on(pid: i32) -> Result<PythonSpy> {
    let config = Config {
        blocking: LockingStrategy::NonBlocking,
        full_filenames: true,
        collect_thread_names: false,
        ..Config::default()
    };
    PythonSpy::new(pid, &config)
}

fn sample(spy: &mut PythonSpy) -> Result<Threads> {
    let frame = |it: py_spy::Frame| Frame {
        // As in a traceback, which leaves out classes and enclosing functions.
        function: it.name.rsplit('.').next().unwrap_or_default().into(),
        file: it.filename,
        line: it.line.try_into().unwrap_or(0),
        source: String::new(),
    };
    let with_parameters = |mut it: py_spy::Frame| {
        let parameters = it
            .locals
            .take()
            .into_iter()
            .flatten()
            .filter(|it| it.arg)
            .map(|it| Parameter { name: it.name, value: it.repr.unwrap_or_default() })
            .collect();
        (frame(it), parameters)
    };
    let traces = spy.get_stack_traces()?.into_iter();
    Ok(traces.map(|it| (it.thread_id, it.frames.into_iter().map(with_parameters).unzip())).collect())
}

fn parent_of(pid: i32) -> Option<i32> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()
}
