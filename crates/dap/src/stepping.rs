//! Requests that move a task, and the stops that follow.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use hopstep_frontend::{catch_spec, distinct_calls, in_script, into_target, printable, python, snapshots};
use hopstep_session::{Error, Goal, Motion, Reason, Stop, StopKey, Target};
use serde_json::{Value, json};

use crate::adapter::Adapter;
use crate::arguments::{Evaluate, OnFrame, OnThread};
use crate::inspect::Inspector;
use crate::wire::Request;

pub const CONSOLE_COMMANDS: &str = ":into [TARGET], :follow [EXPR], :back EXPR, :up, :allow, :rerun [DIR], :open ID, :keep FILE, :until [LINE], :catch [COUNT] PLACE [HOW...] [if COND], :snapshots [N], :exceptions [N], :failures [TASK], :jobs [finished], :tasks JOB, :retry JOB... and :cancel";

impl Inspector {
    /// The ways to step in at this stop, each with its label. Step Into takes the first.
    /// One that `is_chosen` by its label must not land in a helper's launch.
    fn ways_in(&self, stop: &Stop, is_chosen: bool) -> Vec<(String, Motion)> {
        if let Reason::Ambiguous(held) = &stop.reason
            && !held.is_empty()
        {
            let way = |(it, call): (&hopstep_session::Candidate, String)| {
                (format!("{}: {call}", it.index), Motion::Into(Target::Index(it.index)))
            };
            return held.iter().zip(distinct_calls(held)).map(way).collect();
        }
        let source = self.sources.fetch(&self.session, stop, &stop.file);
        let source = source.map(|(_, text)| text).unwrap_or_default();
        let launches = python::launches(&source, stop.line);
        let local = ("a local call".to_owned(), Motion::Step);
        let any = |label: String| (label, Motion::Into(Target::Only));
        // A launch's place in the text is not its index, as any may run many times or never.
        let is_first = |(index, name): &(usize, &String)| !launches[..*index].contains(name);
        let label = |name: &str| {
            let bare = name.rsplit('.').next();
            let is_clear = launches.iter().all(|it| it == name || it.rsplit('.').next() != bare);
            format!("{} (remote)", bare.filter(|_| is_clear).unwrap_or(name))
        };
        let bound = python::bound_names(&source, stop.line);
        let named = |(_, name): (_, &String)| {
            // The frame may have another value under that name.
            let is_bound = name.split('.').next().is_some_and(|first| bound.contains(&first));
            let target = if is_bound { format!("*.{name}.remote") } else { format!("{name}.remote") };
            (label(name), Motion::Into(Target::Name(target)))
        };
        match &launches[..] {
            [] => vec![
                ("the first call or launch".into(), Motion::StepOrInto),
                any("a task that this line launches".into()),
            ],
            [name] if !is_chosen => vec![any(label(name)), local],
            [name] => vec![(label(name), Motion::Into(Target::Written)), local],
            several => several.iter().enumerate().filter(is_first).map(named).chain([local]).collect(),
        }
    }

    pub fn step_in_targets(&self, request: &Request) -> Result<Value> {
        let OnFrame { frame_id } = request.arguments()?;
        let handle = self.handle(frame_id)?;
        let ways = if handle.frame == 0 { self.ways_in(&handle.stop, true) } else { Vec::new() };
        let targets: Vec<_> = ways
            .iter()
            .zip(1..)
            .map(|((label, _), id)| json!({"id": id, "label": printable(label)}))
            .collect();
        Ok(json!({"targets": targets}))
    }
}

impl Adapter {
    pub fn resume(&mut self, request: &Request) -> Result<Value> {
        let OnThread { thread_id, single_thread, .. } = request.arguments()?;
        let (session, all) = (&self.debuggee()?.session, single_thread != Some(true));
        let stops =
            if all { self.threads.lock().stops() } else { vec![self.threads.lock().stop(thread_id)?] };
        let resumed: Vec<_> = stops.iter().map(|stop| (stop.key, session.resume(stop.key))).collect();
        for (key, outcome) in resumed {
            self.threads.lock().resumed(key);
            // One lost machine must not keep the others paused. Its own notice says what happened.
            outcome.wait().or_else(|error| if all { Ok(()) } else { Err(error) })?;
        }
        Ok(json!({"allThreadsContinued": all}))
    }

    /// A step moves one task, whatever `singleThread` says.
    pub fn step(&mut self, request: &Request) -> Result<Value> {
        let OnThread { thread_id, target_id, .. } = request.arguments()?;
        let stop = self.threads.lock().stop(thread_id)?;
        let motion = match request.command.as_str() {
            "next" => Motion::Next,
            "stepOut" => Motion::Finish,
            _ => {
                let id = target_id.unwrap_or(1);
                let way =
                    self.inspector()?.ways_in(&stop, target_id.is_some()).into_iter().nth(id.wrapping_sub(1));
                way.with_context(|| format!("there is no target {id}"))?.1
            }
        };
        self.begin_step(&stop, 0, motion)?;
        Ok(Value::Null)
    }

    fn begin_step(&self, from: &Arc<Stop>, frame: usize, motion: Motion) -> Result<()> {
        self.debuggee()?.step(from, frame, motion)?;
        self.threads.lock().stepping(from);
        Ok(())
    }

    pub fn pause(&mut self, request: &Request) -> Result<Value> {
        let OnThread { thread_id, .. } = request.arguments()?;
        let threads = self.threads.lock();
        if threads.stop(thread_id).is_err() {
            self.debuggee()?.pause(threads.task(thread_id)?);
        }
        Ok(Value::Null)
    }

    /// What DAP has no request for is typed in the debug console, after a colon.
    pub fn console_command(&mut self, request: &Request) -> Result<Value> {
        let Evaluate { expression, frame_id, .. } = request.arguments()?;
        let (name, rest) = expression.trim().split_once(' ').unwrap_or((expression.trim(), ""));
        let (inspector, rest) = (self.inspector()?, rest.trim());
        let step = |motion| {
            inspector.frame_or_newest(frame_id).and_then(|it| self.begin_step(&it.stop, it.frame, motion))
        };
        match name {
            ":into" => step(Motion::Into(into_target(rest)))?,
            ":follow" => step(Motion::Follow((!rest.is_empty()).then(|| rest.to_owned())))?,
            ":open" if self.folder.join(rest).is_file() => {
                self.debuggee()?.revisit(Goal::Open(self.folder.join(rest).display().to_string()));
            }
            ":open" => self.debuggee()?.revisit(Goal::Open(rest.into())),
            ":back" => {
                let at = inspector.frame_or_newest(frame_id)?;
                self.debuggee()?.revisit(Goal::Back {
                    from: at.stop.key,
                    frame: at.frame,
                    expression: rest.into(),
                });
            }
            ":up" => self.debuggee()?.revisit(Goal::Up(inspector.frame_or_newest(frame_id)?.stop.key)),
            ":allow" => step(Motion::Allow)?,
            ":rerun" => {
                let code = (!rest.is_empty()).then(|| self.folder.join(rest));
                self.debuggee()?
                    .revisit(Goal::Rerun { from: inspector.frame_or_newest(frame_id)?.stop.key, code });
            }
            ":keep" => {
                let job = inspector.frame_or_newest(frame_id)?.stop.job;
                let gaps = inspector.session.keep(job, &self.folder.join(rest))?;
                return Ok(json!({"result": gaps.unwrap_or("OK".into()), "variablesReference": 0}));
            }
            ":until" => {
                let line = (!rest.is_empty()).then(|| rest.parse()).transpose();
                step(Motion::Until(line.with_context(|| format!("{rest:?} is not a line number"))?))?;
            }
            ":catch" => drop(inspector.session.catch(catch_spec(rest)?).wait()?),
            ":snapshots" => {
                let number = (!rest.is_empty()).then(|| rest.parse()).transpose();
                let number = number.with_context(|| format!("{rest:?} is not a snapshot's number"))?;
                let text = snapshots(&inspector.session, number)?;
                return Ok(json!({"result": printable(&text), "variablesReference": 0}));
            }
            ":failures" | ":jobs" | ":tasks" | ":retry" => {
                let rest = match (name, rest) {
                    (":jobs", "finished") => "--finished".into(),
                    (":tasks", job) if !job.contains("--all") => format!("{job} --all"),
                    _ => rest.into(),
                };
                let text = self.debuggee()?.command(&name[1..], &rest, &self.folder)?;
                return Ok(json!({"result": text, "variablesReference": 0}));
            }
            ":exceptions" => {
                let stop = inspector.frame_or_newest(frame_id)?.stop;
                let errors = inspector.session.errors(stop.key).wait()?;
                if !rest.is_empty() {
                    let number =
                        rest.parse().with_context(|| format!("{rest:?} is not an exception's number"))?;
                    stop.choose_error(&errors, number)?;
                    // An editor reads a stack only at a stop.
                    self.threads.lock().resumed(stop.key);
                    self.show_stop(stop.clone(), "exception", Some(errors[number as usize].text.clone()));
                }
                return Ok(
                    json!({"result": printable(&stop.list_errors(&errors)?), "variablesReference": 0}),
                );
            }
            ":cancel" => inspector.session.cancel_step(None).wait()?,
            _ => bail!("the commands are {CONSOLE_COMMANDS}"),
        }
        Ok(json!({"result": "OK", "variablesReference": 0}))
    }

    pub fn stopped(&mut self, stop: Arc<Stop>) {
        let Ok(debuggee) = self.debuggee() else { return };
        if !in_script(&stop.node) && stop.past.is_none() && stop.copy.is_none() {
            debuggee.watch(stop.job);
        }
        // A script always stops on entry, which is how we learn the id to pause it by.
        let is_unwanted = match stop.reason {
            Reason::Entry => !self.stop_on_entry && in_script(&stop.node),
            Reason::Raised(_) => {
                in_script(&stop.node) && stop.step.is_none() && !self.breakpoints.post_mortem
            }
            _ => false,
        };
        if is_unwanted {
            self.threads.lock().thread_for(&stop);
            return drop(debuggee.session.resume(stop.key));
        }
        let (reason, description) = match &stop.reason {
            Reason::Breakpoint(_) | Reason::Hardcoded => ("breakpoint", None),
            Reason::Step | Reason::Into | Reason::Follow | Reason::Back | Reason::Up => ("step", None),
            Reason::Pause => ("pause", None),
            Reason::Entry => ("entry", None),
            Reason::Effect(what) => {
                let advice = hopstep_frontend::before_effect(&stop, "`:allow`").unwrap_or_default();
                self.editor.output("important", &format!("{advice}\n"));
                ("pause", Some(format!("About to {what}")))
            }
            Reason::Caught if stop.copy.is_some() => ("breakpoint", Some("A copy of a live call".into())),
            Reason::Caught => ("breakpoint", Some("Caught in live traffic".into())),
            Reason::Raised(error) => ("exception", Some(error.clone())),
            _ if stop.has_passed_actor => {
                ("step", Some("That line called a shared actor, which never stops".into()))
            }
            Reason::Ambiguous(held) if held.is_empty() => {
                ("step", Some("That line launched no matching task".into()))
            }
            Reason::Ambiguous(held) => {
                let advice = "Step Into enters the first; Step Into Target or `:into INDEX` chooses";
                let text = format!("{} launches are held. {advice}", held.len());
                self.editor.output("console", &format!("{text}.\n"));
                ("step", Some(text))
            }
        };
        self.show_stop(stop, reason, description);
    }

    fn show_stop(&mut self, stop: Arc<Stop>, reason: &str, description: Option<String>) {
        let asked_for = stop.step.is_some() || reason == "step";
        let hit = if let Reason::Breakpoint(points) = &stop.reason {
            self.breakpoints.ids(points)
        } else {
            Vec::new()
        };
        let (thread, busy) = self.threads.lock().stopped(stop);
        let mut body = json!({
            "reason": reason, "threadId": thread, "allThreadsStopped": false, "hitBreakpointIds": hit,
            "preserveFocusHint": busy && !asked_for,
        });
        if let Some(description) = description {
            // An editor shows an exception's text beside its line, and a description beside the thread.
            body[if reason == "exception" { "text" } else { "description" }] = printable(&description).into();
        }
        if std::mem::take(&mut self.repeat_first_stop) {
            self.editor.event("stopped", body.clone());
        }
        self.editor.event("stopped", body);
    }

    /// If the task has not moved, the editor is put back where it was.
    pub fn step_ended(&mut self, from: Option<StopKey>, error: Option<Error>) {
        let stop = from.and_then(|from| self.threads.lock().end_step(from));
        let Some(error) = error else { return };
        self.editor.output("important", &format!("{error}\n"));
        if let Some(stop) = stop.filter(|stop| self.debuggee().is_ok_and(|it| it.is_paused(stop.key))) {
            self.show_stop(stop, "step", Some(error.to_string()));
        }
    }
}
