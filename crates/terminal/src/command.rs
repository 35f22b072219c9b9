//! One line of input, as a command.

use anyhow::{Context, Result, anyhow, bail};
use hopstep_frontend::python::{self, Unfinished, without_comment};
pub use hopstep_session::Motion;
use hopstep_session::{CatchSpec, Location, PointSpec};

use crate::table;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Continue,
    Move(Motion),
    Wait,
    Cancel,
    /// A line with an empty file means one of the selected frame's file, here and in `ClearAt`.
    Break(PointSpec),
    Breakpoints,
    Condition(u32, Option<String>),
    Ignore(u32, u32),
    Enable(Vec<u32>, bool),
    /// With no numbers, all.
    Clear(Vec<u32>),
    ClearAt(Location),
    OnRaise(bool),
    Catch(CatchSpec),
    Uncatch,
    Snapshots(Option<u32>),
    Pause(String),
    Where,
    Up(u32),
    Down(u32),
    Frame(Option<u32>),
    List(Listing),
    LongList,
    /// Input that is no command: an expression, or statements.
    Expression(String),
    Print(String),
    Pretty(String),
    WhatIs(String),
    /// A file, and the expression to pickle into it.
    Save(String, String),
    Returned,
    Locals,
    Args,
    Display(Option<String>),
    Undisplay(Option<String>),
    Paused {
        all: bool,
    },
    Switch(String),
    Resume(Option<String>),
    Exceptions(Option<u32>),
    Jobs,
    /// The options of `hopstep jobs`.
    JobsWith(String),
    Failures(String),
    Retry(String),
    Tasks(Option<String>),
    Attach(String),
    Replay(Option<String>),
    Open(String),
    Back(String),
    Keep(String),
    Rerun(Option<String>),
    Finished,
    Help(Option<String>),
    Quit,
    Kill,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    More,
    Here,
    Around(u32),
    Between(u32, u32),
}

pub type Parsed = Result<Command>;

pub const INFO_TOPICS: &[&str] = &["breakpoints", "locals", "args", "threads", "display"];

/// After one of these, the word before it is a variable: `n + 1` is a sum.
const OPERATORS: &[&str] = &[
    "=", "+=", "-=", "*=", "/=", "==", "!=", "<", "<=", ">", ">=", "+", "-", "*", "**", "/", "//", "%", "&",
    "|",
];

impl Command {
    pub fn parse(line: &str) -> Parsed {
        let line = line.trim();
        if let Some(expression) = line.strip_prefix('!') {
            return Ok(Self::Expression(required(expression.trim())?));
        }
        if let Some(bracketed) = ["pp", "p"].iter().find_map(|name| line.strip_prefix(name))
            && bracketed.starts_with('(')
        {
            return Self::parse(&line.replacen('(', " (", 1));
        }
        let (name, rest) = first_word(line);
        let Some(entry) = table::find(name).filter(|_| !OPERATORS.contains(&first_word(rest).0)) else {
            return Ok(Self::Expression(line.to_owned()));
        };
        let rest = if entry.arguments.ends_with("TEXT") { rest } else { without_comment(rest).trim_end() };
        if entry.arguments.is_empty() && !rest.is_empty() {
            bail!("`{name}` takes no arguments. For an expression, write: p {line}");
        }
        (entry.parse)(rest).map_err(|error| anyhow!("{error}\nUsage: {}", entry.usage()))
    }

    /// Whether the line begins with a command's name, as opposed to Python.
    pub fn is_named_by(line: &str) -> bool {
        !matches!(Self::parse(line), Ok(Self::Expression(_)))
    }

    /// What this input lacks, if it is Python or a command that shows an expression.
    pub fn unfinished(input: &str) -> Option<Unfinished> {
        match Self::parse(input).ok()? {
            Self::Expression(code) => python::unfinished(&code),
            Self::Print(code) | Self::Pretty(code) | Self::Save(_, code) => {
                python::unfinished(&code).filter(|lack| *lack != Unfinished::Block)
            }
            _ => None,
        }
    }

    /// What an empty line does after this command.
    pub fn again(&self) -> Option<Self> {
        match self {
            Self::Move(Motion::Follow(_)) => Some(Self::Move(Motion::Follow(None))),
            // Each effect is allowed by name.
            Self::Move(Motion::Allow) => None,
            Self::Move(_) | Self::Continue | Self::Up(_) | Self::Down(_) => Some(self.clone()),
            Self::List(_) => Some(Self::List(Listing::More)),
            _ => None,
        }
    }
}

fn first_word(text: &str) -> (&str, &str) {
    text.split_once(char::is_whitespace).map_or((text, ""), |(word, rest)| (word, rest.trim_start()))
}

pub fn optional(text: &str) -> Option<String> {
    (!text.is_empty()).then(|| text.to_owned())
}

pub fn required(text: &str) -> Result<String> {
    optional(text).context("something is missing")
}

fn number(text: &str) -> Result<u32> {
    required(text)?.trim().parse().map_err(|_| anyhow!("{text:?} is not a number"))
}

pub fn optional_number(text: &str) -> Result<Option<u32>> {
    optional(text).map(|text| number(&text)).transpose()
}

pub fn count(text: &str) -> Result<u32> {
    Ok(optional_number(text)?.unwrap_or(1))
}

pub fn numbers(text: &str) -> Result<Vec<u32>> {
    required(text)?.replace(',', " ").split_whitespace().map(number).collect()
}

/// Splits a place from what follows it. A path may hold spaces: it runs to its `.py:LINE`, or is quoted.
fn place(text: &str) -> Result<(PointSpec, &str)> {
    let quote = text.chars().next().filter(|first| matches!(first, '"' | '\''));
    let path_end = match quote {
        Some(quote) => text[1..].find(quote).context("a quote is not closed")? + 2,
        None => text.find(".py:").filter(|&end| !is_place_and_more(&text[..end])).unwrap_or(0),
    };
    let end = text[path_end..].find([' ', '\t', ',']).map_or(text.len(), |length| path_end + length);
    let written = required(&text[..end])?.replace(quote.as_slice(), "");
    let spec = match written.parse() {
        Ok(line @ 1..) => PointSpec::at(Location::Line { file: String::new(), line }),
        _ => written.parse()?,
    };
    Ok((spec, text[end..].trim_start()))
}

/// Whether this is a line or a function, and then the start of a condition or a message.
fn is_place_and_more(text: &str) -> bool {
    let first = text.split([' ', '\t', ',']).next().unwrap_or_default();
    (first.parse::<u32>().is_ok() || first.parse::<PointSpec>().is_ok())
        && (text.contains(" if ") || text.contains(['{', ',']))
}

pub fn breakpoint(text: &str, temporary: bool) -> Parsed {
    if text.is_empty() {
        return Ok(Command::Breakpoints);
    }
    let (spec, rest) = place(text)?;
    let condition = match rest.strip_prefix(',').or(rest.strip_prefix("if ")) {
        Some(condition) => Some(required(condition.trim())?),
        None if rest.is_empty() => None,
        None => bail!("{rest:?} is not a condition"),
    };
    Ok(Command::Break(PointSpec { condition, temporary, ..spec }))
}

pub fn logpoint(text: &str) -> Parsed {
    let (spec, rest) = place(text)?;
    let log = required(rest.strip_prefix(',').unwrap_or(rest).trim_start())?;
    Ok(Command::Break(PointSpec { log: Some(log), ..spec }))
}

pub fn condition(text: &str) -> Parsed {
    let (id, condition) = first_word(text);
    Ok(Command::Condition(number(id)?, optional(condition)))
}

pub fn ignore(text: &str) -> Parsed {
    let (id, count) = first_word(text);
    Ok(Command::Ignore(number(id)?, number(count)?))
}

pub fn clear(text: &str) -> Parsed {
    if text.is_empty() {
        return Ok(Command::Clear(Vec::new()));
    }
    numbers(text).map(Command::Clear).or_else(|_| match place(text)? {
        (spec, "") => Ok(Command::ClearAt(spec.location)),
        (_, rest) => bail!("{rest:?} is too much"),
    })
}

pub fn on_raise(text: &str) -> Parsed {
    match text {
        "" | "on" => Ok(Command::OnRaise(true)),
        "off" => Ok(Command::OnRaise(false)),
        _ => bail!("{text:?} is neither on nor off"),
    }
}

pub fn catch(text: &str) -> Parsed {
    match text {
        "" => Ok(Command::Breakpoints),
        _ => hopstep_frontend::catch_spec(text).map(Command::Catch),
    }
}

pub fn snapshots(text: &str) -> Parsed {
    Ok(Command::Snapshots(optional_number(text)?))
}

pub fn into(text: &str) -> Parsed {
    Ok(Command::Move(Motion::Into(hopstep_frontend::into_target(text))))
}

pub fn until(text: &str) -> Parsed {
    Ok(Command::Move(Motion::Until(optional_number(text)?)))
}

pub fn save(text: &str) -> Parsed {
    let (file, expression) = match text.chars().next().filter(|first| matches!(first, '"' | '\'')) {
        Some(quote) => text[1..].split_once(quote).context("a quote is not closed")?,
        None => first_word(text),
    };
    Ok(Command::Save(required(file)?, required(expression.trim())?))
}

pub fn list(text: &str) -> Parsed {
    Ok(Command::List(match (text, text.split_once(',')) {
        ("", _) => Listing::More,
        (".", _) => Listing::Here,
        (_, None) => Listing::Around(number(text)?),
        // As in pdb, a second number below the first is a count.
        (_, Some((first, last))) => match (number(first)?, number(last)?) {
            (first, count) if count < first => Listing::Between(first, first.saturating_add(count)),
            (first, last) => Listing::Between(first, last),
        },
    }))
}

pub fn info(text: &str) -> Parsed {
    let text = required(text)?;
    match INFO_TOPICS.iter().find(|topic| topic.starts_with(&text)) {
        Some(&"breakpoints") => Ok(Command::Breakpoints),
        Some(topic) => Command::parse(topic),
        None => bail!("there is info on {}", INFO_TOPICS.join(", ")),
    }
}

pub fn jobs(text: &str) -> Parsed {
    match text.trim_start_matches("--") {
        "" => Ok(Command::Jobs),
        "finished" => Ok(Command::Finished),
        _ if text.starts_with("--") => Ok(Command::JobsWith(text.into())),
        _ => bail!("{text:?} is too much"),
    }
}

pub fn paused(text: &str) -> Parsed {
    match text {
        "" | "all" => Ok(Command::Paused { all: text == "all" }),
        _ => bail!("{text:?} is too much"),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn parse(line: &str) -> Command {
        Command::parse(line).unwrap()
    }

    #[test]
    fn a_variable_may_have_the_name_of_a_command() {
        for line in
            ["n + 1", "c.total", "l[0]", "b == 2", "r", "next(legs)", "print(n)", "n += 1", "price(3)"]
        {
            assert_eq!(parse(line), Command::Expression(line.into()));
        }
        assert_eq!(parse("!n"), Command::Expression("n".into()));
        assert_eq!(parse("p(n)"), Command::Print("(n)".into()));
        assert_eq!(parse("p -1"), Command::Print("-1".into()));
    }

    #[test]
    fn a_comment_ends_any_command_but_a_logpoint() {
        assert_eq!(parse("next  # over the launch"), Command::Move(Motion::Next));
        assert_eq!(parse("p leg['#'] # why"), Command::Print("leg['#']".into()));
        let Command::Break(spec) = parse("log price leg #{n}") else { panic!() };
        assert_eq!(spec.log.as_deref(), Some("leg #{n}"));
    }

    #[test]
    fn a_path_may_look_like_a_condition() {
        for file in ["/srv/Kestrel, Inc/运费 2.py", "a/Größe {a: b}/x.py", "./what if rates/x.py"] {
            let expected = PointSpec::at(Location::Line { file: file.into(), line: 4 });
            assert_eq!(parse(&format!("break {file}:4")), Command::Break(expected));
        }
        for place in ["price if", "12,", "tools/run:3 if"] {
            let Command::Break(spec) = parse(&format!("break {place} at == 'x.py:4'")) else { panic!() };
            assert_eq!(spec.condition.as_deref(), Some("at == 'x.py:4'"));
        }
    }

    #[test]
    fn a_mistake_shows_the_usage() {
        for line in ["ignore 1", "up x", "break f when x", "break a.py:0", "list 1,", "log f", "b 'a.py:3"] {
            assert!(Command::parse(line).unwrap_err().to_string().contains("Usage: "), "{line}");
        }
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn a_breakpoint_keeps_its_path_and_condition(
            file in "(/?[a-hé]{1,4}( [a-h]{1,4})?){1,3}\\.py",
            line in 1u32..,
            quote in "['\"]?",
            joint in " if |, ?",
            condition in "[a-z]{1,3}( == 'x\\.py:1, y'| if a else b)?",
        ) {
            let typed = format!("break {quote}{file}:{line}{quote}{joint}{condition}");
            let expected = PointSpec { condition: Some(condition), ..PointSpec::at(Location::Line { file, line }) };
            prop_assert_eq!(parse(&typed), Command::Break(expected));
        }

        #[test]
        fn any_text_after_any_name_is_a_command_or_a_message(
            name in prop::sample::select(table::entries().flat_map(|entry| entry.names.to_vec()).collect::<Vec<_>>()),
            rest in "(\\.py:| if |[0-9]{1,12}|['\",#( ]|\\PC){0,12}",
        ) {
            let line = format!("{name} {rest}");
            let padded = format!(" \t{line} \r");
            prop_assert_eq!(Command::parse(&line).ok(), Command::parse(&padded).ok());
        }
    }
}
