//! The terminal debugger's loop: read a command, do it, and show what happens meanwhile.

mod looking;
mod moving;
mod past;
mod points;
mod replays;
mod stops;

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, BufReader, IsTerminal};
use std::path::Path;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hopstep_frontend::{Debuggee, Happening, Script, Streams};
use hopstep_session::{JobId, Pending, Session, Stop, StopKey};

use crate::command::Command;
use crate::complete::Surroundings;
use crate::lines::Lines;
use crate::prompt::{PROMPT, Prompt, Read};
use crate::screen::{FAINT, STRONG, Screen, Text};
use crate::source::Source;
use crate::{DebugArgs, table};

/// How soon Ctrl-C is noticed.
const TICK: Duration = Duration::from_millis(50);

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

fn interrupted() -> bool {
    INTERRUPTED.swap(false, Ordering::Relaxed)
}

/// Waits for the cluster's answer, or for Ctrl-C.
fn answer<T>(mut pending: Pending<T>) -> Result<T> {
    loop {
        match pending.poll(TICK) {
            Some(answer) => return Ok(answer?),
            None if interrupted() => bail!("interrupted"),
            None => {}
        }
    }
}

enum Input {
    Read(Read),
    Happened(Happening),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ScriptState {
    None,
    Running,
    Ended(u8),
}

/// The stop that commands are about.
struct Focus {
    stop: Arc<Stop>,
    /// The selected frame's index in the backtrace.
    frame: usize,
    /// The last line that `list` showed.
    listed: Option<u32>,
}

struct Debugger {
    debuggee: Debuggee,
    session: Session,
    screen: Screen,
    prompt: Prompt,
    interactive: bool,
    inputs: mpsc::Receiver<Input>,
    /// Commands from files and options, still to run.
    queued: VecDeque<String>,
    script: ScriptState,
    focus: Option<Focus>,
    /// Whether a step that was begun here has yet to land or fail.
    stepping: bool,
    /// That step is a `pause`, whose task may be paused already. The end of any other can be told after the next has begun.
    pausing: bool,
    /// The last step ran off the end of the script, so the wait goes on until it exits.
    ran_out: bool,
    /// Whether a catch may still bring a stop. The session's list empties before that stop comes.
    catching: bool,
    others: stops::Others,
    last_job: Option<JobId>,
    replays: replays::Replays,
    /// The run that has just been come to, and the tasks whose runs have been said to differ.
    uncompared: Option<Arc<hopstep_session::Past>>,
    differing: Vec<hopstep_session::TaskId>,
    displays: Vec<String>,
    /// Two jobs may run different versions of one file.
    /// By stop, as a job can reload a file.
    sources: HashMap<(StopKey, String), Rc<Source>>,
    leaving: bool,
}

pub fn run(args: DebugArgs, cluster: Option<&Path>, python: &Path) -> Result<u8> {
    let queued = first_commands(&args)?;
    let interactive = io::stdin().is_terminal();
    let script = args.script.split_first().map(|(program, rest)| Script {
        program: program.into(),
        is_module: args.module,
        args: rest.into(),
        streams: if interactive { Streams::Shared } else { Streams::OutputOnly },
        ..Script::default()
    });
    ctrlc::set_handler(|| INTERRUPTED.store(true, Ordering::Relaxed))?;
    let (sender, inputs) = mpsc::channel();
    let (happened, read) = (sender.clone(), move |read| drop(sender.send(Input::Read(read))));
    let tell = move |it| drop(happened.send(Input::Happened(it)));
    let debuggee = match &args.job {
        Some(record) => Debuggee::connect_for_record(cluster, python, record, tell)?,
        None => Debuggee::connect(cluster, python, script.as_ref(), tell)?,
    };
    let mut debugger = Debugger {
        session: debuggee.session.clone(),
        debuggee,
        screen: Screen::new(),
        prompt: if interactive { Prompt::editing(read)? } else { Prompt::piped(read) },
        interactive,
        inputs,
        queued,
        script: ScriptState::None,
        focus: None,
        stepping: false,
        pausing: false,
        ran_out: false,
        catching: false,
        others: stops::Others::default(),
        last_job: None,
        replays: Default::default(),
        uncompared: None,
        differing: Vec::new(),
        displays: Vec::new(),
        sources: HashMap::new(),
        leaving: false,
    };
    debugger.replays.code = args.code;
    match (script, args.attach) {
        (Some(script), _) => debugger.start(&script)?,
        (None, Some(job)) => debugger.attach(&job)?,
        (None, None) if args.job.is_some() => debugger.begin_with_record(args.job.unwrap_or_default())?,
        (None, None) if args.replay.is_some() => debugger.replay(args.replay.as_deref())?,
        (None, None) => {
            debugger.screen.show("Connected. Try `jobs`, `attach JOB`, `catch FUNCTION` or `help`.")
        }
    }
    let conversation = debugger.converse();
    let code = debugger.leave();
    conversation.map(|()| code)
}

fn first_commands(args: &DebugArgs) -> Result<VecDeque<String>> {
    let mut commands = VecDeque::new();
    for path in &args.commands {
        let lines = File::open(path).and_then(|file| Lines::new(BufReader::new(file)).collect());
        let lines: Vec<_> = lines.with_context(|| format!("cannot read commands from {}", path.display()))?;
        commands.extend(lines);
    }
    commands.extend(args.ex.iter().cloned());
    Ok(commands)
}

impl Debugger {
    fn converse(&mut self) -> Result<()> {
        let mut again = None;
        while !self.leaving {
            let Some(line) = self.read().context("cannot read a command")? else { break };
            let command = match (line.trim(), again.take()) {
                ("", Some(command)) => Ok(command),
                (line, _) if line.is_empty() || line.starts_with('#') => continue,
                (line, _) => Command::parse(line),
            };
            again = command.as_ref().ok().and_then(Command::again);
            // A Ctrl-C that came too late for the last command is not meant for this one.
            interrupted();
            if let Err(error) = command.and_then(|command| self.execute(command)) {
                self.screen.error(error);
            }
        }
        Ok(())
    }

    /// Shows what happens until there is a line.
    fn read(&mut self) -> Read {
        while self.pump(Duration::ZERO) {}
        self.await_comparison();
        self.announce_others(true);
        let (line, typed) = match self.queued.pop_front() {
            Some(line) => (Some(line), false),
            None => (self.ask()?, self.interactive),
        };
        if let (Some(line), false) = (&line, typed) {
            self.screen.show(Text::new(FAINT, PROMPT).and(STRONG, line));
        }
        Ok(line)
    }

    fn ask(&mut self) -> Read {
        let frame = self.focus.as_ref().map(|focus| (focus.stop.clone(), focus.frame));
        self.prompt.ask(Surroundings { session: self.session.clone(), frame });
        self.screen.above_prompt = self.prompt.printer.clone();
        let read = loop {
            match self.inputs.recv_timeout(TICK) {
                Ok(Input::Read(read)) => break read,
                Ok(Input::Happened(happening)) => self.show(happening),
                Err(_) if interrupted() && !self.interactive => break Ok(None),
                Err(_) => {}
            }
            self.announce_others(false);
        };
        self.screen.above_prompt = None;
        read
    }

    /// Shows the next thing that happens, if one does within `patience`.
    fn pump(&mut self, patience: Duration) -> bool {
        let Ok(Input::Happened(happening)) = self.inputs.recv_timeout(patience) else { return false };
        self.show(happening);
        true
    }

    fn execute(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Continue => self.carry_on(),
            Command::Move(motion) => self.step(motion),
            Command::Wait => self.wait(),
            Command::Cancel => self.cancel(),
            Command::Pause(task) => self.pause(&task),
            Command::Attach(job) => self.attach(&job),
            Command::Replay(task) => self.replay(task.as_deref()),
            Command::Open(what) => self.open(&what),
            Command::Back(expression) => self.back(expression),
            Command::Rerun(code) => self.rerun(code.as_deref()),
            Command::Keep(file) => self.keep(&file),
            Command::Finished => self.list_finished(),
            Command::Break(spec) => self.add_point(spec),
            Command::Breakpoints => self.list_points(),
            Command::Condition(id, condition) => {
                self.change_point(id, |point| point.spec.condition = condition)
            }
            Command::Ignore(id, count) => self.ignore(id, count),
            Command::Enable(ids, on) => {
                ids.iter().try_for_each(|&id| self.change_point(id, |point| point.spec.enabled = on))
            }
            Command::Clear(ids) => self.clear(ids),
            Command::ClearAt(location) => self.clear_at(location),
            Command::OnRaise(on) => self.stop_on_raise(on),
            Command::Catch(spec) => self.catch(spec),
            Command::Snapshots(number) => self.show_snapshots(number),
            Command::Uncatch => self.uncatch(),
            Command::Exceptions(number) => self.exceptions(number),
            Command::Where => self.backtrace(),
            Command::Up(count) => self.climb(count.into()),
            Command::Down(count) => self.climb(-i64::from(count)),
            Command::Frame(index) => self.select(index.map_or(self.focus()?.frame, |index| index as usize)),
            Command::List(listing) => self.list(listing),
            Command::LongList => self.list_function(),
            Command::Expression(text) => self.expression(&text),
            Command::Print(expression) => self.print(&expression, str::to_owned),
            Command::Pretty(expression) => self.print(&expression, looking::pretty),
            Command::WhatIs(expression) => self.what_is(&expression),
            Command::Save(file, expression) => self.save(&file, &expression),
            Command::Returned => self.show_returned(""),
            Command::Locals => self.locals(None),
            Command::Args => self.args(),
            Command::Display(expression) => self.display(expression),
            Command::Undisplay(expression) => self.undisplay(expression),
            Command::Paused { all } => self.list_paused(all),
            Command::Switch(which) => self.switch(&which),
            Command::Resume(which) => self.resume(which.as_deref()),
            Command::Jobs => self.list_jobs(),
            Command::JobsWith(rest) => self.run_hopstep("jobs", &rest),
            Command::Failures(rest) => self.run_hopstep("failures", &rest),
            Command::Retry(rest) => self.run_hopstep("retry", &rest),
            Command::Tasks(job) => self.list_tasks(job),
            Command::Help(name) => self.help(name),
            Command::Quit | Command::Kill => {
                if command == Command::Kill {
                    self.debuggee.end_script();
                }
                self.leaving = true;
                Ok(())
            }
        }
    }

    fn run_hopstep(&mut self, command: &str, arguments: &str) -> Result<()> {
        self.debuggee.command(command, arguments, Path::new(".")).map(|it| self.screen.show(it))
    }

    fn help(&self, name: Option<String>) -> Result<()> {
        self.screen.show(match name {
            Some(name) => {
                table::find(&name).with_context(|| format!("there is no command {name:?}"))?.explain()
            }
            None => table::overview(),
        });
        Ok(())
    }

    fn focus(&self) -> Result<&Focus> {
        self.focus.as_ref().context(match self.stepping {
            true => "a step is under way: `wait` for it or `cancel` it",
            false if self.session.stops().is_empty() => "no task is paused: `continue` waits for one",
            false => "no task is selected: see `paused`, then `switch`",
        })
    }
}
