//! Looking at frames, source and refs.

use hopstep_protocol::debug::{
    Answer, AttemptAt, Command, FrameOf, Hop, LaunchFrame, Notice, ObjectRow, Query, Variable,
};
use hopstep_protocol::timing::{ACK_WITHIN, TRACER_ANSWERS_WITHIN};
use hopstep_protocol::{ObjectId, PeerId};

use crate::engine::peer_waits::{Expect, Gathered, Heard};
use crate::engine::{Engine, check_length};
use crate::limits::LIVE_FRAME_WITHIN;
use crate::stop::Origin;
use crate::{CallId, Error, Inspection, RefInfo, Reply, Result, Scope, Stop, StopKey};

impl Engine {
    pub(crate) fn inspect(
        &mut self,
        call: CallId,
        key: StopKey,
        frame: usize,
        what: Inspection,
    ) -> Result<()> {
        if let Inspection::Eval(input)
        | Inspection::Exec(input)
        | Inspection::Pickle(input)
        | Inspection::Children { expression: input, .. } = &what
        {
            check_length(&input.text)?;
        }
        let stop = self.stops.usable(key)?;
        if let (Inspection::Returned, Some(value)) =
            (&what, stop.step.and_then(|it| self.points.returned_in(it)))
        {
            self.reply(call, Ok(scope(vec![value.clone()], true)));
        } else if matches!(what, Inspection::Ancestors)
            || !matches!(stop.origin(frame), Some(Origin::Paused(_)))
        {
            self.find_ancestors(stop, move |engine| {
                let asked = engine.inspect_frame(call, key, frame, what);
                asked.unwrap_or_else(|error| engine.reply(call, Err(error)));
            });
        } else {
            self.inspect_frame(call, key, frame, what)?;
        }
        Ok(())
    }

    fn inspect_frame(&mut self, call: CallId, key: StopKey, frame: usize, what: Inspection) -> Result<()> {
        let stop = self.stops.usable(key)?;
        match origin(&stop, frame)? {
            _ if matches!(what, Inspection::Ancestors) => self.reply(call, Ok(Reply::Done)),
            _ if matches!(what, Inspection::Errors) => {
                self.ask_paused(
                    call,
                    &stop,
                    query(FrameOf::Stop { serial: stop.id().serial, index: 0 }, what),
                );
            }
            Origin::Paused(frame) => self.ask_paused(call, &stop, query(frame, what)),
            Origin::Launch { hop, index } => self.ask_launcher(call, key, hop, index, what),
        }
        Ok(())
    }

    pub(crate) fn source(&mut self, call: CallId, key: StopKey, file: String) -> Result<()> {
        check_length(&file)?;
        let stop = self.stops.usable(key)?;
        self.ask_paused(call, &stop, Query::Source(file));
        Ok(())
    }

    pub(crate) fn ask(&mut self, at: AttemptAt, query: Query) -> u64 {
        let id = self.next_serial();
        self.command(at.peer, Command::Ask { id, ticket: at.ticket, query });
        id
    }

    fn ask_paused(&mut self, call: CallId, stop: &Stop, query: Query) {
        let (id, key, node) = (self.ask(stop.at(), query), stop.key, stop.node.clone());
        self.gather(
            [stop.at().peer],
            Expect::Answer(id, Some(key)),
            TRACER_ANSWERS_WITHIN,
            move |engine, gathered| {
                let reply = answer(gathered).unwrap_or_else(|| {
                    engine.stops.usable(key)?;
                    Err(Error::Evaluation(format!("the task's worker on {node} gave no answer")))
                });
                engine.reply(call, reply);
            },
        );
    }

    /// Asks the live frame, and falls back on its variables as they were at the launch.
    fn ask_launcher(&mut self, call: CallId, key: StopKey, hop: &Hop, index: usize, what: Inspection) {
        let Some(launch) = hop.frames.get(index).cloned() else {
            return self.reply(call, as_at_launch(None, &what));
        };
        let live = FrameOf::Live { call: launch.call };
        let id = self.ask(hop.who.at, query(live, what.clone()));
        let within =
            if matches!(what, Inspection::Locals) { LIVE_FRAME_WITHIN } else { TRACER_ANSWERS_WITHIN };
        self.gather([hop.who.at.peer], Expect::Answer(id, Some(key)), within, move |engine, gathered| {
            let reply = engine.stops.loss(key).map(Err).or_else(|| answer(gathered));
            engine.reply(call, reply.unwrap_or_else(|| as_at_launch(Some(&launch), &what)));
        });
    }

    pub(crate) fn describe(
        &mut self,
        call: CallId,
        key: StopKey,
        frame: usize,
        object: ObjectId,
    ) -> Result<()> {
        let stop = self.stops.usable(key)?;
        let holder = match origin(&stop, frame)? {
            Origin::Paused(_) => stop.at().peer,
            Origin::Launch { hop, .. } => hop.who.at.peer,
        };
        self.ask_about(holder, object, Some(key), move |engine, row| match row {
            Err(error) => engine.reply(call, Err(error)),
            Ok(None) => engine.reply(call, Err(Error::TaskFinished(format!("ref {object} has been freed")))),
            Ok(Some(ObjectRow { pending, made_on, value, failed })) => {
                let node = made_on.map(|peer| engine.peers.name(peer));
                engine.refine(holder, pending.into_iter().collect(), move |engine, mut tasks| {
                    let pending = tasks.pop();
                    let node = node.or_else(|| pending.as_ref()?.node.clone());
                    engine.reply(call, Ok(Reply::Ref(RefInfo { object, pending, node, value, failed })));
                });
            }
        });
        Ok(())
    }

    pub(crate) fn ask_about(
        &mut self,
        holder: PeerId,
        object: ObjectId,
        stop: Option<StopKey>,
        then: impl FnOnce(&mut Self, Result<Option<ObjectRow>>) + Send + 'static,
    ) {
        let id = self.next_serial();
        self.command(holder, Command::Describe { id, object });
        self.gather([holder], Expect::Answer(id, stop), ACK_WITHIN, move |engine, mut gathered| {
            let row = match gathered.answers.pop() {
                Some((_, Heard::Notice(Notice::Object(_, row)))) => Ok(row),
                _ => Err(Error::MachineLost(format!("the machine that has ref {object} does not answer"))),
            };
            then(engine, row);
        });
    }
}

fn origin(stop: &Stop, frame: usize) -> Result<Origin<'_>> {
    stop.origin(frame).ok_or_else(|| Error::Invalid(format!("the backtrace has no frame {frame}")))
}

fn query(frame: FrameOf, what: Inspection) -> Query {
    match what {
        Inspection::Ancestors => Query::Stack,
        Inspection::Returned => Query::Returned(frame),
        Inspection::Given => Query::Given(frame),
        Inspection::Reads(expression) => Query::Reads(frame, expression),
        Inspection::Errors => Query::Errors(frame),
        Inspection::Locals => Query::Locals(frame),
        Inspection::Eval(expression) => Query::Eval(frame, expression),
        Inspection::Exec(input) => Query::Exec(frame, input),
        Inspection::Pickle(input) => Query::Pickle(frame, input),
        Inspection::Children { expression, path, range } => {
            Query::Children { frame, expression, path, start: range.start, count: range.len() as u32 }
        }
    }
}

/// `None` if the frame is gone, or its tracer did not answer.
fn answer(mut gathered: Gathered) -> Option<Result<Reply>> {
    let Some((_, Heard::Notice(Notice::Answer(_, answer)))) = gathered.answers.pop() else { return None };
    let live = |variables| Some(Ok(scope(variables, true)));
    match answer {
        Answer::Variables(variables) => live(variables),
        Answer::Value(variable) => live(vec![variable]),
        Answer::Ran(outcome) => Some(Ok(Reply::Ran(outcome))),
        Answer::Source(text) => Some(Ok(Reply::Source(text))),
        Answer::Errors(all) => Some(Ok(Reply::Errors(all))),
        Answer::Error(why) => Some(Err(Error::Evaluation(why))),
        Answer::NotUnderstood(why) => Some(Err(Error::NotUnderstood(why))),
        Answer::Stack(_) | Answer::Gone => None,
    }
}

fn scope(variables: Vec<Variable>, live: bool) -> Reply {
    Reply::Scope(Scope { variables, live, printed: String::new() })
}

fn as_at_launch(launch: Option<&LaunchFrame>, what: &Inspection) -> Result<Reply> {
    let mut all = launch.into_iter().flat_map(|launch| &launch.variables).map(|(name, display)| Variable {
        name: name.clone(),
        display: display.clone(),
        type_name: String::new(),
        children: 0,
        object: None,
    });
    let variables = match what {
        Inspection::Locals => Some(all.collect()),
        Inspection::Eval(expression) | Inspection::Exec(expression) => {
            all.find(|variable| variable.name == expression.text.trim()).map(|one| vec![one])
        }
        _ => None,
    };
    let why = "this frame is no longer live: only its variables as they were at the launch can be shown";
    let variables = variables.ok_or_else(|| Error::Evaluation(why.into()))?;
    Ok(scope(variables, false))
}
