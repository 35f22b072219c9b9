//! The adapter's loop, and the life of what it debugs.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hopstep_frontend::{Debuggee, Happening, Script, catch_spec, snapshot_text};
use hopstep_session::{Event, EventKind, TaskId, Update};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::arguments::{self, Attach, Disconnect, Initialize};
use crate::breakpoints::Breakpoints;
use crate::inspect::Inspector;
use crate::launch::{self, Launch};
use crate::sources::Sources;
use crate::threads::Threads;
use crate::wire::{Editor, Incoming, Request};

/// How often an idle adapter looks at the steps that wait.
const TICK: Duration = Duration::from_millis(200);

pub enum Input {
    Editor(io::Result<Incoming>),
    Happened(Happening),
}

#[derive(Default)]
enum Program {
    /// Nothing is launched: the adapter is new, or attached.
    #[default]
    None,
    /// It starts when the editor has sent its breakpoints.
    Ready {
        script: Script,
        debugged: bool,
    },
    Running,
    /// A failed task, whose replay starts when the editor has sent its breakpoints.
    ToReplay(TaskId, Option<PathBuf>),
    Replaying,
    /// The same, for the id or the file of a record.
    ToOpen(String),
    Opening,
    Ended,
}

pub struct Adapter {
    pub editor: Arc<Editor>,
    pub threads: Arc<Mutex<Threads>>,
    pub sources: Arc<Sources>,
    pub breakpoints: Breakpoints,
    pub stop_on_entry: bool,
    /// Helix 25.07 starts to heed an adapter only after its first stop, and so does not move to that one.
    pub repeat_first_stop: bool,
    /// What the console's paths are relative to.
    pub folder: PathBuf,
    debuggee: Option<Debuggee>,
    program: Program,
    configured: bool,
    cluster: Option<PathBuf>,
    python: PathBuf,
    inputs: mpsc::SyncSender<Input>,
}

impl Adapter {
    pub fn new(
        editor: Arc<Editor>,
        cluster: Option<&Path>,
        python: &Path,
        inputs: mpsc::SyncSender<Input>,
    ) -> Self {
        Self {
            threads: Arc::new(Mutex::new(Threads::new(editor.clone()))),
            editor,
            sources: Arc::default(),
            breakpoints: Breakpoints::default(),
            stop_on_entry: false,
            repeat_first_stop: false,
            debuggee: None,
            program: Program::None,
            configured: false,
            folder: ".".into(),
            cluster: cluster.map(Path::to_owned),
            python: python.to_owned(),
            inputs,
        }
    }

    pub fn serve(mut self, inputs: mpsc::Receiver<Input>) -> io::Result<()> {
        loop {
            if let Some(debuggee) = &self.debuggee {
                self.threads.lock().explain_waits(&debuggee.session);
            }
            let Ok(input) = inputs.recv_timeout(TICK) else { continue };
            match input {
                Input::Happened(happening) => self.report(happening),
                Input::Editor(Ok(Incoming::Request(request))) if request.command == "disconnect" => {
                    // Nothing that reports to us may block from here on.
                    drop(inputs);
                    self.disconnect(&request);
                    break;
                }
                Input::Editor(Ok(Incoming::Request(request))) => self.take(request),
                Input::Editor(Ok(Incoming::Malformed(request, why))) => {
                    self.editor.respond(&request, Err(anyhow!(why)))
                }
                Input::Editor(Ok(Incoming::End)) => break,
                Input::Editor(Err(error)) => {
                    self.editor
                        .output("important", &format!("hopstep cannot read the editor's message: {error}\n"));
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    pub fn debuggee(&self) -> Result<&Debuggee> {
        self.debuggee.as_ref().context("nothing is being debugged: send launch or attach first")
    }

    pub fn inspector(&self) -> Result<Inspector> {
        let debuggee = self.debuggee()?;
        let (threads, sources) = (self.threads.clone(), self.sources.clone());
        Ok(Inspector { session: debuggee.session.clone(), jobs: debuggee.jobs(), threads, sources })
    }

    fn take(&mut self, request: Request) {
        let outcome = match request.command.as_str() {
            "initialize" => self.initialize(&request),
            "launch" => self.launch(&request),
            "attach" => self.attach(&request),
            "configurationDone" => self.configuration_done(),
            "setBreakpoints" | "setFunctionBreakpoints" => self.set_breakpoints(&request),
            "setExceptionBreakpoints" => self.set_exception_breakpoints(&request),
            "continue" => self.resume(&request),
            "next" | "stepIn" | "stepOut" => self.step(&request),
            "pause" => self.pause(&request),
            "terminate" => self.terminate(),
            "threads" if self.debuggee.is_none() => Ok(json!({"threads": []})),
            "evaluate" if is_console_command(&request) => self.console_command(&request),
            command => match (Inspector::handler(command), self.inspector()) {
                (Some(handler), Ok(inspector)) => {
                    return inspector.answer(handler, request, self.editor.clone());
                }
                (Some(_), Err(error)) => Err(error),
                (None, _) => Err(anyhow!("hopstep does not support the request {command:?}")),
            },
        };
        let initialized = request.command == "initialize" && outcome.is_ok();
        self.editor.respond(&request, outcome);
        if initialized {
            self.editor.event("initialized", Value::Null);
        }
    }

    fn initialize(&mut self, request: &Request) -> Result<Value> {
        let Initialize { client_id, lines_start_at1, columns_start_at1, path_format } =
            request.arguments()?;
        ensure!(
            path_format.is_none_or(|format| format == "path"),
            "hopstep supports only the pathFormat \"path\""
        );
        self.sources =
            Arc::new(Sources::new(lines_start_at1.unwrap_or(true), columns_start_at1.unwrap_or(true)));
        self.repeat_first_stop = client_id.as_deref() == Some("hx");
        Ok(arguments::capabilities())
    }

    fn connect(
        &self,
        cluster: Option<PathBuf>,
        cwd: Option<&Path>,
        python: &Path,
        script: Option<&Script>,
        record: Option<&str>,
    ) -> Result<Debuggee> {
        ensure!(self.debuggee.is_none(), "this adapter is already debugging something");
        let named = cluster
            .filter(|file| !file.as_os_str().is_empty())
            .map(|file| cwd.unwrap_or(Path::new("")).join(file));
        let inputs = self.inputs.clone();
        let tell = move |happening| drop(inputs.send(Input::Happened(happening)));
        let cluster = named.as_deref().or(self.cluster.as_deref());
        match record {
            Some(record) => Debuggee::connect_for_record(cluster, python, record, tell),
            None => Debuggee::connect(cluster, python, script, tell),
        }
    }

    fn configuration<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let (configuration, rest) = request.arguments_and_rest()?;
        launch::ignored(rest).inspect(|notice| self.editor.output("console", notice));
        Ok(configuration)
    }

    fn launch(&mut self, request: &Request) -> Result<Value> {
        let launch: Launch = self.configuration(request)?;
        let (script, python) = (launch.script()?, launch.python()?.unwrap_or(self.python.clone()));
        let Launch { cluster, stop_on_entry, no_debug, .. } = launch;
        let cluster = cluster.or_else(|| script.env.get("HOPSTEP_CLUSTER").cloned()?.map(PathBuf::from));
        self.debuggee = Some(self.connect(cluster, script.cwd.as_deref(), &python, Some(&script), None)?);
        self.folder.extend(&script.cwd);
        let file = if script.is_module { Path::new("__main__.py") } else { &script.program };
        self.sources.set_script(script.cwd.clone().unwrap_or_default().join(file));
        self.program = Program::Ready { script, debugged: no_debug != Some(true) };
        self.stop_on_entry = stop_on_entry == Some(true);
        self.threads.lock().add_script();
        self.set_early_breakpoints()?;
        self.start_if_ready()
    }

    fn attach(&mut self, request: &Request) -> Result<Value> {
        let Attach { job, catch, replay, code, open, cwd, cluster } = self.configuration(request)?;
        launch::check_cwd(&cwd)?;
        let (job, catch) =
            (job.map(|job| job.trim().parse()).transpose()?, catch.as_deref().map(catch_spec).transpose()?);
        let replay = replay.map(|task| task.trim().parse()).transpose()?;
        if job.is_none() && catch.is_none() && replay.is_none() && open.is_none() {
            bail!("attach needs a \"job\" (see `hopstep jobs`), a \"catch\", a \"replay\" or an \"open\"");
        }
        let open = open.map(|what| match (what.trim().parse::<TaskId>(), &cwd) {
            (Err(_), Some(cwd)) => cwd.join(what).display().to_string(),
            _ => what.trim().to_owned(),
        });
        let debuggee = self.connect(cluster, cwd.as_deref(), &self.python, None, open.as_deref())?;
        if let Some(job) = job {
            debuggee.session.attach(job).wait()?;
            debuggee.watch(job);
        }
        catch.map(|catch| debuggee.session.catch(catch).wait()).transpose()?;
        let code = code.map(|folder| cwd.clone().unwrap_or_default().join(folder));
        self.folder.extend(&cwd);
        self.sources.set_attached(cwd);
        self.debuggee = Some(debuggee);
        self.program = replay
            .map(|task| Program::ToReplay(task, code))
            .or(open.map(Program::ToOpen))
            .unwrap_or_default();
        self.set_early_breakpoints()?;
        self.start_if_ready()
    }

    fn configuration_done(&mut self) -> Result<Value> {
        self.configured = true;
        self.start_if_ready()
    }

    fn start_if_ready(&mut self) -> Result<Value> {
        match (&self.program, self.debuggee.as_mut().filter(|_| self.configured)) {
            (Program::Ready { script, debugged }, Some(debuggee)) => {
                debuggee.start(script, *debugged)?;
                self.program = Program::Running;
            }
            (Program::ToOpen(what), Some(debuggee)) => {
                debuggee.revisit(hopstep_session::Goal::Open(what.clone()));
                self.program = Program::Opening;
            }
            (Program::ToReplay(task, code), Some(debuggee)) => {
                let started = debuggee.replay(*task, code.as_deref());
                self.program = Program::Replaying;
                // Editors do not show the error of `configurationDone`.
                if let Err(why) = started {
                    self.editor.output("important", &format!("{why}\n"));
                    self.end();
                }
            }
            _ => {}
        }
        Ok(Value::Null)
    }

    /// Ends a launched script. A job that was attached to is somebody's work, and runs on.
    fn terminate(&mut self) -> Result<Value> {
        let debuggee = self.debuggee()?;
        debuggee.end_script();
        debuggee.session.detach();
        Ok(Value::Null)
    }

    fn disconnect(&mut self, request: &Request) {
        let keep = request.arguments().is_ok_and(|it: Disconnect| it.terminate_debuggee == Some(false));
        let Some(debuggee) = self.debuggee.take().filter(|_| keep) else {
            return self.editor.respond(request, Ok(Value::Null));
        };
        debuggee.session.detach();
        // An editor may end its adapter as soon as it has the response.
        debuggee.outlast_script();
        self.editor.respond(request, Ok(Value::Null));
        debuggee.wait_for_script();
    }

    fn report(&mut self, happening: Happening) {
        let Some(debuggee) = &self.debuggee else { return };
        let running = matches!(self.program, Program::Running);
        match happening {
            Happening::Update(Update::Stopped(stop)) => self.stopped(stop),
            Happening::Update(Update::Resumed(stop)) => self.threads.lock().resumed(stop.key),
            Happening::Update(Update::StepFailed { .. }) | Happening::RanOut => {}
            Happening::StepEnded { from, outcome } => {
                self.step_ended(from, outcome.err());
                if matches!(self.program, Program::Opening) {
                    self.program = Program::None;
                    self.end_if_idle();
                }
            }
            Happening::Update(Update::Point(point)) => self.breakpoint_changed(&point),
            Happening::Update(Update::Event(event)) => self.notice(&event),
            Happening::Printed { stream, text } => self.editor.output(stream, &text.replace("\r\n", "\n")),
            Happening::Update(Update::Closed(_)) if running => {}
            Happening::Update(Update::Closed(_)) => self.end(),
            Happening::ScriptEnded(code) => {
                self.editor.event("exited", json!({"exitCode": code}));
                self.program = Program::None;
                self.end_if_idle();
            }
            Happening::JobEnded(job) if matches!(self.program, Program::None) => {
                if debuggee.jobs().is_empty() {
                    self.editor.output("console", &format!("Job {job} has ended.\n"));
                }
                self.end_if_idle();
            }
            Happening::JobEnded(_) => {}
            Happening::Update(Update::Snapshot { snapshot, .. }) => {
                self.editor.output("console", &format!("{}\n", snapshot_text(&snapshot, 1)));
            }
            Happening::ReplayEnded(ending) => {
                self.editor.output("console", &format!("The replay {ending}\n"));
                if matches!(self.program, Program::Replaying) {
                    self.program = Program::None;
                    self.end_if_idle();
                }
            }
        }
    }

    fn end_if_idle(&mut self) {
        let idle =
            |it: &Debuggee| it.jobs().is_empty() && it.session.catches().is_empty() && !it.session.has_runs();
        if matches!(self.program, Program::None) && self.debuggee.as_ref().is_some_and(idle) {
            self.end();
        }
    }

    fn end(&mut self) {
        if !matches!(std::mem::replace(&mut self.program, Program::Ended), Program::Ended) {
            self.editor.event("terminated", json!({}));
        }
    }

    fn notice(&mut self, event: &Event) {
        let category = match event.kind {
            EventKind::MachineLost
            | EventKind::BreakpointsDropped
            | EventKind::Orphaned
            | EventKind::Relaunched
            | EventKind::PauseLimit
            | EventKind::HoldExpired
            | EventKind::HoldsLock
            | EventKind::MachineDraining
            | EventKind::Differs
            | EventKind::Released => "important",
            _ => "console",
        };
        self.editor.output(category, &format!("{}\n", event.detail));
        // An `into` lets its parent's run end before the child's begins.
        let is_stepping = self.debuggee().is_ok_and(|it| !it.session.armed_steps().is_empty());
        if event.kind == EventKind::CatchEnded || event.kind == EventKind::RunEnded && !is_stepping {
            self.end_if_idle();
        }
    }
}

/// In every other context the editor evaluates by itself, which must never move a task.
fn is_console_command(request: &Request) -> bool {
    request.arguments["expression"].as_str().is_some_and(|it| it.starts_with(':'))
        && matches!(request.arguments["context"].as_str(), None | Some("repl"))
}
