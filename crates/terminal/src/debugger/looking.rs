//! Frames, source and values.

use std::ops::RangeInclusive;
use std::rc::Rc;

use anyhow::{Context, Result, anyhow, ensure};
use hopstep_frontend::{in_script, is_at, python, values};
use hopstep_session::{Frame, Scope, Variable};

use super::{Debugger, answer};
use crate::command::Listing;
use crate::screen::{FAINT, MACHINE, PLAIN, STRONG, Text};
use crate::source::{Source, position};

/// How many lines `list` shows on each side.
const LIST_CONTEXT: u32 = 5;
/// How many lines a terminal shows on each side, on arriving somewhere new.
const ARRIVAL_CONTEXT: u32 = 2;
const PRETTY_WIDTH: usize = 80;
const MAX_CACHED_SOURCES: usize = 256;
const AS_AT_LAUNCH: &str = "variables as they were at the launch";

pub(super) fn pretty(repr: &str) -> String {
    python::reflow(repr, PRETTY_WIDTH)
}

/// For after a label. A value of several lines, such as a table, begins on a line of its own.
fn aligned(value: &str) -> String {
    if value.contains('\n') { format!("\n{}", textwrap::indent(value, "    ")) } else { value.to_owned() }
}

fn around(line: u32, context: u32) -> RangeInclusive<u32> {
    line.saturating_sub(context)..=line.saturating_add(context)
}

fn frame_row(index: usize, frame: &Frame, stop: &hopstep_session::Stop) -> Text {
    let at = match frame.line {
        0 if stop.past.is_some() => "(`up` runs it as far as the launch)".into(),
        0 => "(launched before the attach)".into(),
        line => format!("at {}", position(&frame.file, line)),
    };
    Text::new(FAINT, format!("#{index:<2} ")).and(STRONG, &frame.function).and(PLAIN, format!(" {at}"))
}

impl Debugger {
    pub(super) fn frame(&self) -> Result<Frame> {
        let focus = self.focus()?;
        Ok(focus.stop.backtrace().swap_remove(focus.frame))
    }

    /// The whole backtrace, for which the ancestors may have to be asked. A lost stop has the frames that it came with.
    fn frames(&self) -> Result<Vec<Frame>> {
        let stop = &self.focus()?.stop;
        match answer(self.session.find_ancestors(stop.key)) {
            Err(interrupt) if !interrupt.is::<hopstep_session::Error>() => Err(interrupt),
            _ => Ok(stop.backtrace()),
        }
    }

    pub(super) fn backtrace(&self) -> Result<()> {
        let (focus, mut hops) = (self.focus()?, None);
        for (index, frame) in self.frames()?.iter().enumerate() {
            if hops.replace(frame.hops) != Some(frame.hops) {
                let whose =
                    if in_script(&frame.node) { "the script".into() } else { format!("task {}", frame.task) };
                let by = if frame.hops > 0 { "launched by " } else { "" };
                self.screen.show(Text::new(PLAIN, format!("{by}{whose} on ")).and(MACHINE, &frame.node));
            }
            self.screen.show(
                Text::new(STRONG, if index == focus.frame { "> " } else { "  " }).join(frame_row(
                    index,
                    frame,
                    &focus.stop,
                )),
            );
        }
        Ok(())
    }

    pub(super) fn exceptions(&mut self, number: Option<u32>) -> Result<()> {
        let stop = &self.focus()?.stop;
        let errors = answer(self.session.errors(stop.key))?;
        let Some(number) = number else {
            return Ok(stop.list_errors(&errors).map(|it| self.screen.show(it))?);
        };
        stop.choose_error(&errors, number)?;
        // The old index may be past the new frames, and `select` can be interrupted.
        self.focus.iter_mut().for_each(|focus| focus.frame = 0);
        self.select(0)
    }

    /// Moves towards the callers, or with a negative count away from them, as far as there are frames.
    pub(super) fn climb(&mut self, count: i64) -> Result<()> {
        let focus = self.focus()?;
        let index = (focus.frame as i64 + count).clamp(0, self.frames()?.len() as i64 - 1) as usize;
        if count > 0 && index == focus.frame && focus.stop.past.is_some() && focus.stop.parent.is_some() {
            return self.go_up(1);
        }
        let end = if count > 0 { "outermost" } else { "innermost" };
        ensure!(index != focus.frame || count == 0, "this is the {end} frame");
        self.select(index)
    }

    pub(super) fn select(&mut self, index: usize) -> Result<()> {
        let stop = self.focus()?.stop.clone();
        let frame =
            self.frames()?.into_iter().nth(index).with_context(|| format!("there is no frame {index}"))?;
        if stop.past.is_some() && frame.hops > 0 {
            return self.go_up(frame.hops);
        }
        let mut row = frame_row(index, &frame, &stop).and(PLAIN, " on ").and(MACHINE, &frame.node);
        if frame.hops > 0 {
            let live = answer(self.session.locals(stop.key, index))?.live;
            row = row.and(FAINT, format!(" ({})", if live { "live variables" } else { AS_AT_LAUNCH }));
        }
        self.focus = Some(super::Focus { stop, frame: index, listed: None });
        self.screen.show(row);
        self.show_line(true);
        Ok(())
    }

    fn source(&mut self) -> Result<Rc<Source>> {
        let (stop, file) = (&self.focus()?.stop, self.frame()?.file);
        ensure!(!file.is_empty(), "this frame's line is not known: it launched its child before the attach");
        let key = (stop.key, file);
        if let Some(source) = self.sources.get(&key) {
            return Ok(source.clone());
        }
        let source = Rc::new(Source::new(&answer(self.session.source(stop.key, &key.1))?));
        if self.sources.len() == MAX_CACHED_SOURCES {
            self.sources.clear();
        }
        self.sources.insert(key, source.clone());
        Ok(source)
    }

    /// Shows the selected frame's line, if it has any source.
    pub(super) fn show_line(&mut self, arriving: bool) {
        let context = if arriving && self.screen.is_terminal { ARRIVAL_CONTEXT } else { 0 };
        let _ = self.frame().and_then(|frame| self.show_lines(around(frame.line, context)));
    }

    fn show_lines(&mut self, lines: RangeInclusive<u32>) -> Result<()> {
        let (frame, source, points) = (self.frame()?, self.source()?, self.session.points());
        ensure!(*lines.start() <= source.last_line(), "the file ends at line {}", source.last_line());
        for number in *lines.start()..=source.last_line().min(*lines.end()) {
            let marked = points.iter().any(|point| is_at(point, &frame.file, number));
            source
                .line(number, number == frame.line, marked)
                .into_iter()
                .for_each(|line| self.screen.show(line));
        }
        Ok(())
    }

    pub(super) fn list(&mut self, listing: Listing) -> Result<()> {
        let lines = match (listing, self.focus()?.listed) {
            (Listing::More, Some(last)) => around(last.saturating_add(LIST_CONTEXT + 1), LIST_CONTEXT),
            (Listing::More | Listing::Here, _) => around(self.frame()?.line, LIST_CONTEXT),
            (Listing::Around(line), _) => around(line, LIST_CONTEXT),
            (Listing::Between(first, last), _) => first..=last,
        };
        self.show_lines(lines.clone())?;
        self.focus.iter_mut().for_each(|focus| focus.listed = Some(*lines.end()));
        Ok(())
    }

    fn definition(&mut self) -> Result<Option<python::Definition>> {
        let frame = self.frame()?;
        Ok(python::definition(&self.source()?.text, &frame.function, frame.line))
    }

    pub(super) fn list_function(&mut self) -> Result<()> {
        let lines = self.definition()?.map_or(1..=u32::MAX, |definition| definition.lines);
        self.show_lines(lines)
    }

    /// The scope holds one variable, named after the expression.
    fn evaluate(&self, expression: &str) -> Result<Scope> {
        let focus = self.focus()?;
        let mut scope = answer(self.session.eval(focus.stop.key, focus.frame, expression))?;
        scope.variables.iter_mut().for_each(|variable| variable.name = expression.to_owned());
        Ok(scope)
    }

    fn values(&self, variables: &[Variable]) -> Result<Vec<String>> {
        let focus = self.focus()?;
        Ok(values(&self.session, focus.stop.key, focus.frame, variables))
    }

    pub(super) fn print(&self, expression: &str, lay_out: fn(&str) -> String) -> Result<()> {
        self.show_result(self.evaluate(expression)?, lay_out)
    }

    fn show_printed(&self, printed: &str) {
        if !printed.is_empty() {
            self.screen.show(printed.strip_suffix('\n').unwrap_or(printed));
        }
    }

    fn show_result(&self, scope: Scope, lay_out: fn(&str) -> String) -> Result<()> {
        let Scope { variables, live, printed } = scope;
        self.show_printed(&printed);
        // As at Python's own prompt, a call that is made for its printing shows only that.
        if variables.iter().all(|variable| variable.display == "None" && !printed.is_empty()) {
            return Ok(());
        }
        let remark = if live { "" } else { "  (as at the launch)" };
        self.screen.show(Text::new(PLAIN, lay_out(&self.values(&variables)?.concat())).and(FAINT, remark));
        Ok(())
    }

    /// A line that is no command may be a mistyped one.
    pub(super) fn expression(&self, text: &str) -> Result<()> {
        let ran = self.focus().and_then(|focus| answer(self.session.exec(focus.stop.key, focus.frame, text)));
        let is_words = text.chars().all(|letter| letter.is_alphanumeric() || " _.:".contains(letter));
        let scope = ran.map_err(|error| {
            let is_misread = matches!(error.downcast_ref(), Some(hopstep_session::Error::NotUnderstood(_)));
            if is_words && is_misread || self.focus.is_none() {
                anyhow!("{error}\nThat is not a command either: see `help`.")
            } else {
                error
            }
        })?;
        self.show_result(scope, str::to_owned)
    }

    pub(super) fn show_returned(&self, lead: &str) -> Result<()> {
        let stop = &self.focus()?.stop;
        let variables = answer(self.session.returned(stop.key))?.variables;
        let value = values(&self.session, stop.key, 0, &variables).pop();
        let value = value.context("nothing has just returned: `finish` runs a function to its end")?;
        self.screen
            .show(Text::new(FAINT, lead).and(PLAIN, if lead.is_empty() { value } else { aligned(&value) }));
        Ok(())
    }

    pub(super) fn save(&self, file: &str, expression: &str) -> Result<()> {
        let focus = self.focus()?;
        let outcome = answer(self.session.pickle(focus.stop.key, focus.frame, expression))?;
        self.show_printed(&outcome.printed);
        let pickle = outcome.pickle.context("the task's worker sent no value")?;
        let home = file.strip_prefix("~/").zip(std::env::home_dir());
        let path = home.map_or_else(|| file.into(), |(rest, home)| home.join(rest));
        std::fs::write(path, &pickle).with_context(|| format!("cannot write {file}"))?;
        self.screen.show(format!("Saved {} bytes to {file}.", pickle.len()));
        Ok(())
    }

    pub(super) fn what_is(&self, expression: &str) -> Result<()> {
        self.evaluate(expression)?
            .variables
            .iter()
            .for_each(|variable| self.screen.show(&variable.type_name));
        Ok(())
    }

    pub(super) fn args(&mut self) -> Result<()> {
        let parameters = self.definition()?.map(|definition| definition.parameters);
        self.locals(Some(parameters.unwrap_or_default()))
    }

    pub(super) fn locals(&self, only: Option<Vec<String>>) -> Result<()> {
        let focus = self.focus()?;
        let Scope { mut variables, live, .. } = answer(self.session.locals(focus.stop.key, focus.frame))?;
        variables.retain(|variable| only.as_ref().is_none_or(|names| names.contains(&variable.name)));
        if !live {
            self.screen.show(Text::new(FAINT, format!("({AS_AT_LAUNCH})")));
        }
        if variables.is_empty() {
            self.screen.show(if only.is_some() { "No arguments." } else { "No variables." });
        }
        self.show_named(&variables)
    }

    fn show_named(&self, variables: &[Variable]) -> Result<()> {
        for (variable, value) in variables.iter().zip(self.values(variables)?) {
            self.screen.show(Text::new(STRONG, &variable.name).and(PLAIN, format!(" = {}", aligned(&value))));
        }
        Ok(())
    }

    pub(super) fn display(&mut self, expression: Option<String>) -> Result<()> {
        let Some(expression) = expression else {
            self.screen.show(if self.displays.is_empty() {
                "Nothing is displayed.".into()
            } else {
                self.displays.join("\n")
            });
            return Ok(());
        };
        match self.evaluate(&expression) {
            Ok(scope) => self.show_named(&scope.variables)?,
            Err(error) => self.screen.show(format!("{expression} has no value yet ({error})")),
        }
        if !self.displays.contains(&expression) {
            self.displays.push(expression);
        }
        Ok(())
    }

    pub(super) fn undisplay(&mut self, expression: Option<String>) -> Result<()> {
        let before = self.displays.len();
        self.displays.retain(|shown| expression.as_ref().is_some_and(|unwanted| unwanted != shown));
        ensure!(self.displays.len() < before, "that is not displayed");
        Ok(())
    }

    pub(super) fn show_displays(&self) {
        for expression in &self.displays {
            // Most expressions mean nothing in most frames.
            let _ = self.evaluate(expression).and_then(|scope| self.show_named(&scope.variables));
        }
    }
}
