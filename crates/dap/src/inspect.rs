//! Requests that only look. Each may wait for the cluster, so each gets a thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hopstep_frontend::python::is_library;
use hopstep_frontend::{in_script, printable, values};
use hopstep_session::{Error, Frame, JobId, Pending, Reason, Session, Stop, TaskInfo, Variable};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::arguments::{Evaluate, FetchSource, OnFrame, OnThread, StackTrace, Variables};
use crate::sources::Sources;
use crate::threads::{Handle, Threads, ValueAt};
use crate::wire::{Editor, Request};

/// Past this many at once, the next request is answered in turn.
const MAX_AT_ONCE: usize = 64;
/// A value with more children than this is offered in pages.
const PAGE: u32 = 100;
/// The most variables in one answer.
const MAX_VARIABLES: u32 = 1_000;
/// How long the list of threads waits for the running tasks. The editor asks for it at every stop.
const LIST_WITHIN: Duration = Duration::from_millis(300);
/// The most jobs whose running tasks are listed as threads.
const MAX_JOBS_LISTED: usize = 16;

static AT_ONCE: AtomicUsize = AtomicUsize::new(0);

pub struct Inspector {
    pub session: Session,
    pub jobs: Vec<JobId>,
    pub threads: Arc<Mutex<Threads>>,
    pub sources: Arc<Sources>,
}

type Handler = fn(&Inspector, &Request) -> Result<Value>;

impl Inspector {
    pub fn handler(command: &str) -> Option<Handler> {
        Some(match command {
            "threads" => Self::list_threads,
            "stackTrace" => Self::stack_trace,
            "scopes" => Self::scopes,
            "variables" => Self::variables,
            "evaluate" => Self::evaluate,
            "completions" => Self::completions,
            "source" => Self::source,
            "exceptionInfo" => Self::exception_info,
            "stepInTargets" => Self::step_in_targets,
            _ => return None,
        })
    }

    pub fn answer(self, handler: Handler, request: Request, editor: Arc<Editor>) {
        let work = move || {
            editor.respond(&request, handler(&self, &request));
            AT_ONCE.fetch_sub(1, Ordering::Relaxed);
        };
        if AT_ONCE.fetch_add(1, Ordering::Relaxed) < MAX_AT_ONCE { drop(thread::spawn(work)) } else { work() }
    }

    pub fn handle(&self, id: u32) -> Result<Handle> {
        self.threads.lock().handle(id)
    }

    fn list_threads(&self, _: &Request) -> Result<Value> {
        let deadline = Instant::now() + LIST_WITHIN;
        let soon =
            |mut tasks: Pending<_>| match tasks.poll(deadline.saturating_duration_since(Instant::now()))? {
                Err(Error::TaskFinished(_)) => Some(Vec::new()),
                answer => answer.ok(),
            };
        let mut jobs = self.jobs.clone();
        // Finding a script's jobs takes asking every node, so it is done only while none of them has stopped.
        if jobs.is_empty() {
            let ours = |job: &TaskInfo| job.session == Some(self.session.route().session);
            jobs.extend(soon(self.session.jobs()).into_iter().flatten().filter(ours).map(|job| job.job));
        }
        let asked: Vec<_> = jobs.iter().take(MAX_JOBS_LISTED).map(|job| self.session.tasks(*job)).collect();
        let answers = asked.into_iter().map(soon);
        let live = answers.collect::<Option<Vec<_>>>().map(|jobs| jobs.concat());
        Ok(self.threads.lock().list(live.as_deref()))
    }

    fn stack_trace(&self, request: &Request) -> Result<Value> {
        let StackTrace { thread_id, start_frame, levels } = request.arguments()?;
        let stop = self.threads.lock().stop(thread_id)?;
        // A stop whose machine is lost still has the frames that came with it.
        let _ = self.session.find_ancestors(stop.key).wait();
        let (frames, mut rows) = (stop.backtrace(), Vec::new());
        for (index, frame) in frames.iter().enumerate() {
            if index > 0 && frame.hops != frames[index - 1].hops {
                rows.push((index, true));
            }
            rows.push((index, false));
        }
        let levels = levels.filter(|levels| *levels > 0).unwrap_or(usize::MAX);
        let page = rows.iter().skip(start_frame.unwrap_or(0)).take(levels);
        let page: Vec<_> =
            page.map(|&(index, label)| self.stack_frame(&stop, index, &frames[index], label)).collect();
        Ok(json!({"stackFrames": page, "totalFrames": rows.len()}))
    }

    /// A label stands before the first frame of each launching task.
    fn stack_frame(&self, stop: &Arc<Stop>, index: usize, frame: &Frame, label: bool) -> Value {
        let id = self.threads.lock().register(Handle { stop: stop.clone(), frame: index, value: None });
        let mut row = json!({"id": id, "name": printable(&frame.function), "line": 0, "column": 0});
        if label {
            let whose =
                if in_script(&frame.node) { "the script".into() } else { format!("task {}", frame.task) };
            row["name"] = format!("launched on {} by {whose}", frame.node).into();
            row["presentationHint"] = "label".into();
        } else if let Some(source) = self.sources.describe(&self.session, stop, &frame.file) {
            row["source"] = source;
            if matches!(stop.reason, Reason::Raised(_)) && is_library(&frame.file) {
                // The editor then opens the user's own frame.
                row["source"]["presentationHint"] = "deemphasize".into();
            }
            row["line"] = self.sources.editor_line(frame.line).into();
            row["column"] = self.sources.first_column().into();
        } else {
            row["presentationHint"] = "subtle".into();
        }
        row
    }

    fn scopes(&self, request: &Request) -> Result<Value> {
        let OnFrame { frame_id } = request.arguments()?;
        let Handle { stop, frame, .. } = self.handle(frame_id)?;
        let name = match stop.backtrace().get(frame).context("that frame is gone")?.hops {
            0 => "Locals",
            _ if self.session.locals(stop.key, frame).wait()?.live => "Locals (live)",
            _ => "Locals (as at the launch)",
        };
        let scope = json!({"name": name, "presentationHint": "locals", "variablesReference": frame_id, "expensive": false});
        let mut scopes = vec![scope];
        if name == "Locals" && !stop.labels().is_empty() {
            let (expression, children) =
                ("__labels__".to_owned().into(), stop.labels().iter().count() as u32);
            let value = Some(ValueAt { expression, path: Vec::new(), children });
            let id = self.threads.lock().register(Handle { stop, frame, value });
            scopes.push(json!({"name": "Labels", "variablesReference": id, "expensive": false}));
        }
        Ok(json!({"scopes": scopes}))
    }

    fn variables(&self, request: &Request) -> Result<Value> {
        let Variables { variables_reference, filter, start, count } = request.arguments()?;
        let handle = self.handle(variables_reference)?;
        let paged = handle.value.as_ref().is_some_and(|value| value.children > PAGE);
        if filter.is_some_and(|filter| (filter == "indexed") != paged) {
            return Ok(json!({"variables": []}));
        }
        let (start, count) = (start.unwrap_or(0), count.filter(|count| *count > 0));
        let range = start..start.saturating_add(count.unwrap_or(MAX_VARIABLES).min(MAX_VARIABLES));
        let (key, frame) = (handle.stop.key, handle.frame);
        let (variables, total) = match &handle.value {
            Some(ValueAt { expression, path, children }) => (
                self.session.children(key, frame, expression.clone(), path, range.clone()).wait()?.variables,
                *children,
            ),
            None => {
                let may_return =
                    handle.stop.step.is_some() || handle.stop.reason == hopstep_session::Reason::Caught;
                let returned = (frame == 0 && may_return).then(|| self.session.returned(key));
                let locals = self.session.locals(key, frame).wait()?.variables;
                let returned = returned.and_then(|scope| scope.wait().ok()).map(|scope| scope.variables);
                let all = [returned.unwrap_or_default(), locals].concat();
                let total = all.len() as u32;
                (all.into_iter().skip(start as usize).take(range.len()).collect(), total)
            }
        };
        let mut rows = Vec::new();
        for ((variable, value), index) in
            variables.iter().zip(values(&self.session, key, frame, &variables)).zip(range.clone())
        {
            let (expression, path) = match &handle.value {
                Some(parent) => (
                    parent.expression.clone(),
                    [&parent.path[..], &[(index, variable.name.clone())]].concat(),
                ),
                None => (variable.name.clone().into(), Vec::new()),
            };
            let mut row =
                self.value(&handle, variable, ValueAt { expression, path, children: variable.children });
            row["value"] = printable(&value).into();
            row["name"] = printable(&variable.name).into();
            rows.push(row);
        }
        if count.is_none() && total > range.end {
            rows.push(json!({"name": "...", "value": format!("{} more", total - range.end), "variablesReference": 0}));
        }
        Ok(json!({"variables": rows}))
    }

    /// What a variable and the result of an evaluation have in common.
    fn value(&self, within: &Handle, variable: &Variable, at: ValueAt) -> Value {
        let mut row = json!({"type": printable(&variable.type_name), "variablesReference": 0});
        if at.children > PAGE {
            row["indexedVariables"] = at.children.min(i32::MAX as u32).into();
        }
        if at.children > 0 {
            row["variablesReference"] =
                self.threads.lock().register(Handle { value: Some(at), ..within.clone() }).into();
        }
        row
    }

    /// The frame that the editor named, or else the top of the newest stop.
    pub fn frame_or_newest(&self, frame_id: Option<u32>) -> Result<Handle> {
        if let Some(id) = frame_id {
            return self.handle(id);
        }
        let stop = self.threads.lock().stops().into_iter().max_by_key(|stop| stop.key);
        Ok(Handle { stop: stop.context("no task is paused")?, frame: 0, value: None })
    }

    fn evaluate(&self, request: &Request) -> Result<Value> {
        let Evaluate { expression, frame_id, context } = request.arguments()?;
        let handle = self.frame_or_newest(frame_id)?;
        let run = if context.as_deref() == Some("repl") { Session::exec } else { Session::eval };
        let input = self.session.input(&expression);
        let scope = run(&self.session, handle.stop.key, handle.frame, &expression).wait()?;
        let is_shown = |variable: &&Variable| variable.display != "None" || scope.printed.is_empty();
        let Some(variable) = scope.variables.first().filter(is_shown) else {
            return Ok(json!({"result": printable(scope.printed.trim_end()), "variablesReference": 0}));
        };
        let mut result = self.value(
            &handle,
            variable,
            ValueAt { expression: input, path: Vec::new(), children: variable.children },
        );
        let shown = values(&self.session, handle.stop.key, handle.frame, &scope.variables).concat();
        result["result"] = printable(&(scope.printed + &shown)).into();
        Ok(result)
    }

    fn source(&self, request: &Request) -> Result<Value> {
        let FetchSource { source, source_reference } = request.arguments()?;
        let reference = source.and_then(|source| source.source_reference).or(source_reference);
        let (_, text) = self.sources.version(reference.context("a sourceReference is missing")?)?;
        Ok(json!({"content": printable(&text), "mimeType": "text/x-python"}))
    }

    fn exception_info(&self, request: &Request) -> Result<Value> {
        let OnThread { thread_id, .. } = request.arguments()?;
        let stop = self.threads.lock().stop(thread_id)?;
        let Reason::Raised(error) = &stop.reason else { bail!("thread {thread_id} has not raised") };
        let error = printable(error);
        Ok(
            json!({"exceptionId": error.split([':', '(']).next(), "description": error, "breakMode": "unhandled"}),
        )
    }
}
