//! Tasks as the editor's threads, and the numbers that name their frames and values while they are paused.
//!
//! No `thread` event is sent. Editors ask for the list at each stop, and Helix selects a thread that is
//! announced and then does not move to any stop.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use hopstep_frontend::{EXPLAIN_AFTER, in_script, printable};
use hopstep_session::{Input, Session, Stop, StopKey, TaskId, TaskInfo};
use serde_json::{Value, json};

use crate::wire::Editor;

/// The most running tasks that are listed. Paused ones always are.
const MAX_RUNNING: usize = 200;

const SCRIPT: &str = "script on client";

struct Thread {
    /// A script's is unknown until it first stops.
    task: Option<TaskId>,
    name: String,
    is_script: bool,
    /// Where the editor believes that it is paused.
    stop: Option<Arc<Stop>>,
    step: Option<Step>,
}

struct Step {
    from: Arc<Stop>,
    since: Instant,
    /// What the editor was last told that it waits for.
    said: String,
}

/// A frame, or a value in it.
#[derive(Clone)]
pub struct Handle {
    pub stop: Arc<Stop>,
    /// An index into the backtrace.
    pub frame: usize,
    /// `None` stands for the frame and its variables.
    pub value: Option<ValueAt>,
}

#[derive(Clone)]
pub struct ValueAt {
    /// With the session's names as they were before it ran, as it runs again for each page.
    pub expression: Input,
    pub path: Vec<(u32, String)>,
    pub children: u32,
}

pub struct Threads {
    editor: Arc<Editor>,
    threads: BTreeMap<u32, Thread>,
    handles: HashMap<u32, Handle>,
    last_thread: u32,
    last_handle: u32,
}

fn name(function: &str, node: &str, task: TaskId) -> String {
    printable(&if in_script(node) { SCRIPT.into() } else { format!("{function} on {node} ({task})") })
}

impl Threads {
    pub fn new(editor: Arc<Editor>) -> Self {
        Self { editor, threads: BTreeMap::new(), handles: HashMap::new(), last_thread: 0, last_handle: 0 }
    }

    fn add(&mut self, task: Option<TaskId>, name: String, is_script: bool) -> u32 {
        self.last_thread += 1;
        self.threads.insert(self.last_thread, Thread { task, name, is_script, stop: None, step: None });

        self.last_thread
    }

    /// A launched script is a thread from the start.
    pub fn add_script(&mut self) {
        self.add(None, SCRIPT.into(), true);
    }

    /// A thread of the stop's task that is not paused. A task with several Python threads can need several.
    pub fn thread_for(&mut self, stop: &Stop) -> u32 {
        let name = name(&stop.task_function, &stop.node, stop.task);
        let free = |thread: &Thread| {
            thread.task.map_or(in_script(&stop.node), |task| task == stop.task)
                && thread.stop.as_ref().is_none_or(|it| it.key == stop.key)
        };
        let landing = stop.step.is_some();
        let fitting = self.threads.iter_mut().filter(|(_, thread)| free(thread));
        match fitting.min_by_key(|(_, thread)| thread.step.is_some() != landing) {
            Some((&id, thread)) => {
                (thread.task, thread.name) = (Some(stop.task), name);
                id
            }
            None => self.add(Some(stop.task), name, in_script(&stop.node)),
        }
    }

    /// Gives the thread's id, and whether the editor may be looking at another stop.
    pub fn stopped(&mut self, stop: Arc<Stop>) -> (u32, bool) {
        let busy = self.threads.values().any(|thread| thread.stop.is_some());
        let id = self.thread_for(&stop);
        self.threads.entry(id).and_modify(|thread| (thread.stop, thread.step) = (Some(stop), None));
        (id, busy)
    }

    /// The editor sees the thread run from now on, though a failed step may put it back.
    pub fn stepping(&mut self, stop: &Arc<Stop>) {
        if let Some(thread) = self.threads.values_mut().find(|thread| is_at(thread, stop.key)) {
            thread.step = Some(Step { from: stop.clone(), since: Instant::now(), said: String::new() });
        }
        self.resumed(stop.key);
    }

    pub fn resumed(&mut self, key: StopKey) {
        self.handles.retain(|_, handle| handle.stop.key != key);
        if let Some((id, thread)) = self.threads.iter_mut().find(|(_, thread)| is_at(thread, key)) {
            thread.stop = None;
            self.editor.event("continued", json!({"threadId": id, "allThreadsContinued": false}));
        }
    }

    /// Says what each slow step waits for, whenever that changes.
    pub fn explain_waits(&mut self, session: &Session) {
        let steps = self.threads.values_mut().filter_map(|thread| thread.step.as_mut());
        for step in steps.filter(|step| step.since.elapsed() > EXPLAIN_AFTER) {
            let armed = session.armed_steps().into_iter().find(|armed| armed.from == Some(step.from.key));
            if let Some(armed) = armed.filter(|armed| armed.waiting_for != step.said) {
                self.editor.output("console", &format!("Waiting for {}\n", armed.waiting_for));
                step.said = armed.waiting_for;
            }
        }
    }

    /// Gives the stop that the step began at.
    pub fn end_step(&mut self, from: StopKey) -> Option<Arc<Stop>> {
        let mut threads = self.threads.values_mut();
        threads.find_map(|thread| thread.step.take_if(|step| step.from.key == from)).map(|step| step.from)
    }

    fn thread(&self, id: u32) -> Result<&Thread> {
        self.threads.get(&id).with_context(|| format!("there is no thread {id}"))
    }

    pub fn task(&self, id: u32) -> Result<TaskId> {
        self.thread(id)?.task.context("the script has not started yet")
    }

    pub fn stop(&self, id: u32) -> Result<Arc<Stop>> {
        self.thread(id)?.stop.clone().with_context(|| format!("thread {id} is not paused"))
    }

    pub fn stops(&self) -> Vec<Arc<Stop>> {
        self.threads.values().filter_map(|thread| thread.stop.clone()).collect()
    }

    /// The answer to `threads`. With `live`, tasks that have begun are added and those that have ended go.
    pub fn list(&mut self, live: Option<&[TaskInfo]>) -> Value {
        if let Some(live) = live {
            let live = &live[..live.len().min(MAX_RUNNING)];
            let stays = |it: &Thread| {
                it.is_script
                    || it.stop.is_some()
                    || it.step.is_some()
                    || live.iter().any(|task| Some(task.task) == it.task)
            };
            self.threads.retain(|_, thread| stays(thread));
            for task in live {
                if let Some(node) = &task.node
                    && !self.threads.values().any(|thread| thread.task == Some(task.task))
                {
                    self.add(Some(task.task), name(&task.function, node, task.task), false);
                }
            }
        }
        let rows: Vec<_> =
            self.threads.iter().map(|(id, thread)| json!({"id": id, "name": thread.name})).collect();
        json!({"threads": rows})
    }

    /// The number is good until the stop's thread runs on.
    pub fn register(&mut self, handle: Handle) -> u32 {
        self.last_handle = self.last_handle % i32::MAX as u32 + 1;
        if self.threads.values().any(|thread| is_at(thread, handle.stop.key)) {
            self.handles.insert(self.last_handle, handle);
        }
        self.last_handle
    }

    pub fn handle(&self, id: u32) -> Result<Handle> {
        self.handles
            .get(&id)
            .cloned()
            .with_context(|| format!("{id} names no frame or value of a paused task"))
    }
}

fn is_at(thread: &Thread, key: StopKey) -> bool {
    thread.stop.as_ref().is_some_and(|stop| stop.key == key)
}
