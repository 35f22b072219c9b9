//! The one table of commands. It drives parsing, help, completion and the reference in `docs/terminal.md`.

use std::fmt::Write;

use crate::command::{self as parse, Command, Parsed};

/// What the Tab key offers after a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completes {
    Nothing,
    Variables,
    Places,
    Commands,
    Jobs,
    Tasks,
    Words(&'static [&'static str]),
}

pub struct Entry {
    /// The name, then its aliases.
    pub names: &'static [&'static str],
    pub arguments: &'static str,
    /// The first sentence is the summary.
    pub help: &'static str,
    pub completes: Completes,
    pub parse: fn(&str) -> Parsed,
}

const fn entry(
    names: &'static [&'static str],
    arguments: &'static str,
    completes: Completes,
    parse: fn(&str) -> Parsed,
    help: &'static str,
) -> Entry {
    Entry { names, arguments, help, completes, parse }
}

use Completes::{Commands, Jobs, Nothing, Places, Tasks, Variables, Words};

#[rustfmt::skip]
pub const GROUPS: &[(&str, &[Entry])] = &[
    ("Moving", &[
        entry(&["continue", "c", "cont", "run"], "", Nothing, |_| Ok(Command::Continue),
            "Resume this task and go to the next stop. If another task is already paused, that is the next stop."),
        entry(&["next", "n"], "", Nothing, |_| Ok(Command::Move(parse::Motion::Next)),
            "Run to the next line. Past a task's last line, this follows its result."),
        entry(&["step", "s"], "", Nothing, |_| Ok(Command::Move(parse::Motion::Step)),
            "Run to the next line, entering local calls."),
        entry(&["until", "unt"], "[LINE]", Nothing, parse::until,
            "Run to a line past this one, as out of a loop. With LINE, run to that line or a later one."),
        entry(&["finish", "fin", "return", "stepout", "so"], "", Nothing, |_| Ok(Command::Move(parse::Motion::Finish)),
            "Run until this function returns, and show its value. In a task's outermost function, this follows its result."),
        entry(&["into"], "[TARGET]", Variables, parse::into,
            "Step into the task that this line launches. TARGET chooses among several: a function's name, an \
             index from 0, a task id, or a variable that holds the ref of an earlier child. The parent runs on."),
        entry(&["follow"], "[EXPR]", Variables, |rest| Ok(Command::Move(parse::Motion::Follow(parse::optional(rest)))),
            "Go to the first reader of this task's result. With EXPR, follow that ref instead."),
        entry(&["back"], "EXPR", Variables, |rest| Ok(Command::Back(parse::required(rest)?)),
            "Go to the `return` that made a value. EXPR is a ref, a parameter that was given as one, \
             what a `get` returned, or a task's id. Its task \
             has ended, and is run again from its record. This task stays paused."),
        entry(&["allow"], "", Nothing, |_| Ok(Command::Move(parse::Motion::Allow)),
            "In a copy that has stopped before an effect: let that server or command through from now on, and go to \
             the next line. It really happens, and is audited."),
        entry(&["rerun"], "[DIR]", Nothing, |rest| Ok(Command::Rerun(parse::optional(rest))),
            "Run this task's call again as a new copy, with the code in DIR. Its result is shown beside the old one. \
             This task stays paused."),
        entry(&["wait"], "", Nothing, |_| Ok(Command::Wait),
            "Wait for the step that is under way, or else for a new stop. It resumes nothing."),
        entry(&["cancel"], "", Nothing, |_| Ok(Command::Cancel),
            "Give up the step that is under way."),
    ]),
    ("Stopping", &[
        entry(&["break", "b"], "[PLACE [if COND]]", Places, |rest| parse::breakpoint(rest, false),
            "Set a breakpoint, or list them all. PLACE is `FILE:LINE`, a line of the current file, or a \
             function's name, such as `price` or `sea.price`. `PLACE, COND` works too."),
        entry(&["tbreak"], "PLACE [if COND]", Places, |rest| parse::breakpoint(rest, true),
            "Set a breakpoint that stops once."),
        entry(&["logpoint", "log"], "PLACE TEXT", Places, parse::logpoint,
            "Print TEXT whenever PLACE is reached, without stopping. Each `{EXPR}` in it is filled in."),
        entry(&["condition"], "N [COND]", Variables, parse::condition,
            "Set or remove the condition of breakpoint N."),
        entry(&["ignore"], "N COUNT", Nothing, parse::ignore,
            "Let the next COUNT hits of breakpoint N run on."),
        entry(&["disable"], "N...", Nothing, |rest| Ok(Command::Enable(parse::numbers(rest)?, false)),
            "Turn breakpoints off, and keep them."),
        entry(&["enable"], "N...", Nothing, |rest| Ok(Command::Enable(parse::numbers(rest)?, true)),
            "Turn breakpoints on again."),
        entry(&["clear", "cl", "delete"], "[N... | PLACE]", Places, parse::clear,
            "Remove these breakpoints, or all."),
        entry(&["raise"], "[on | off]", Words(&["on", "off"]), parse::on_raise,
            "Stop in the failed frame when an exception is about to end a task. Its caller still gets the error."),
        entry(&["catch"], "[COUNT] PLACE [HOW...] [if COND]", Places, parse::catch,
            "Take the next matching task out of live traffic, at FILE:LINE or before its function's first statement. \
             With `returns` it stops as it returns, and COND sees `__return__`. With `raises` it stops only if it fails, \
             in its failed frame. With `slower=1.5` it stops once it has run for that many seconds. \
             `hold=20` lets it go on after that many seconds of pauses. `sample=0.1` watches a tenth of the calls. `pause=False` keeps a snapshot, and stops \
             nothing. `copy` lets the task go on, and gives you a confined copy of it. COND can read data and fields, but runs none of your code. This needs the oncall role."),
        entry(&["snapshots"], "[N]", Nothing, parse::snapshots,
            "List what catches with `pause=False` have kept, or show the frames and variables of one."),
        entry(&["uncatch"], "", Nothing, |_| Ok(Command::Uncatch),
            "Withdraw every catch."),
        entry(&["pause"], "TASK", Tasks, |rest| Ok(Command::Pause(parse::required(rest)?)),
            "Pause a running task, and attach to its job."),
    ]),
    ("Looking", &[
        entry(&["where", "w", "bt", "backtrace", "stack"], "", Nothing, |_| Ok(Command::Where),
            "Show the stack, up through each task that launched this one."),
        entry(&["up", "u"], "[COUNT]", Nothing, |rest| Ok(Command::Up(parse::count(rest)?)),
            "Select the calling frame, on whichever machine it is. It says whether that frame's variables are \
             live or as they were at the launch. In a record, it runs the parent again as far as that launch."),
        entry(&["down", "d"], "[COUNT]", Nothing, |rest| Ok(Command::Down(parse::count(rest)?)),
            "Select the called frame."),
        entry(&["frame"], "[N]", Nothing, |rest| Ok(Command::Frame(parse::optional_number(rest)?)),
            "Select frame N of `where`, or show the selected one."),
        entry(&["exceptions"], "[N]", Nothing, |rest| Ok(Command::Exceptions(parse::optional_number(rest)?)),
            "List the errors that this failure wraps, oldest first. With N, go to the frames of that one."),
        entry(&["list", "l"], "[LINE | FIRST, LAST | .]", Nothing, parse::list,
            "Show the source around this line. Again, it shows what comes next; `.` goes back."),
        entry(&["longlist", "ll"], "", Nothing, |_| Ok(Command::LongList),
            "Show the source of this function."),
        entry(&["print", "p"], "EXPR", Variables, |rest| Ok(Command::Print(parse::required(rest)?)),
            "Show a value. A ref shows its task, machine, state and value, and that is not a read."),
        entry(&["pp"], "EXPR", Variables, |rest| Ok(Command::Pretty(parse::required(rest)?)),
            "Show a value over several lines."),
        entry(&["whatis"], "EXPR", Variables, |rest| Ok(Command::WhatIs(parse::required(rest)?)),
            "Show a value's type."),
        entry(&["retval", "rv"], "", Nothing, |_| Ok(Command::Returned),
            "Show what the function or task that `finish` has just left returned."),
        entry(&["save"], "FILE EXPR", Variables, parse::save,
            "Write a value to a pickle file on this machine."),
        entry(&["locals"], "", Nothing, |_| Ok(Command::Locals),
            "Show this frame's variables."),
        entry(&["args", "a"], "", Nothing, |_| Ok(Command::Args),
            "Show this function's arguments."),
        entry(&["display"], "[EXPR]", Variables, |rest| Ok(Command::Display(parse::optional(rest))),
            "Show EXPR at every stop where it has a value, or list what is displayed."),
        entry(&["undisplay"], "[EXPR]", Variables, |rest| Ok(Command::Undisplay(parse::optional(rest))),
            "Stop displaying EXPR, or everything."),
        entry(&["info", "i"], "WHAT", Words(parse::INFO_TOPICS), parse::info,
            "Show `breakpoints`, `locals`, `args`, `threads` or `display`, as in gdb."),
    ]),
    ("Tasks and jobs", &[
        entry(&["paused", "threads"], "[all]", Words(&["all"]), parse::paused,
            "List the paused tasks. Many at one line share a row, unless you ask for `all`."),
        entry(&["switch", "thread"], "N | TASK", Tasks, |rest| Ok(Command::Switch(parse::required(rest)?)),
            "Go to another paused task, by its number in `paused` or its id."),
        entry(&["resume"], "[N | TASK | all]", Tasks, |rest| Ok(Command::Resume(parse::optional(rest))),
            "Resume this task, another one, or all, and stay at the prompt."),
        entry(&["jobs"], "[finished | OPTIONS]", Nothing, parse::jobs,
            "List the running jobs, or the recorded ones that have finished. It takes the options of `hopstep jobs`, such as `--label order=O-17`."),
        entry(&["tasks"], "[JOB]", Jobs, |rest| Ok(Command::Tasks(parse::optional(rest))),
            "Show a job's live tasks as a tree, or the recorded tasks of one that has ended. The default is the job that you are in."),
        entry(&["attach"], "JOB", Jobs, |rest| Ok(Command::Attach(parse::required(rest)?)),
            "Debug a job that is already running. Nothing stops until a breakpoint or `pause` says so."),
        entry(&["open"], "ID | FILE", Nothing, |rest| Ok(Command::Open(parse::required(rest)?)),
            "Run a recorded task or job again from its record, and stop before its first statement. It launches \
             nothing, and changes nothing outside."),
        entry(&["keep"], "FILE", Nothing, |rest| Ok(Command::Keep(parse::required(rest)?)),
            "Write the records of the job that you are in to a file, once that job has ended."),
        entry(&["failures"], "[TASK]", Nothing, |rest| Ok(Command::Failures(rest.into())),
            "List the failures that the nodes keep, or show one with its traceback. It takes the options of `hopstep failures`."),
        entry(&["replay"], "[TASK]", Nothing, |rest| Ok(Command::Replay(parse::optional(rest))),
            "Run a failed task's call again, outside effects too, and stop at a breakpoint or where it raises. The default is the last one replayed."),
        entry(&["retry"], "JOB... [OPTIONS]", Nothing, |rest| Ok(Command::Retry(parse::required(rest)?)),
            "Run failed saved jobs again as new jobs, with their outside effects. It takes the options of `hopstep retry`, such as `--code DIR`."),
    ]),
    ("The debugger", &[
        entry(&["help", "h", "?"], "[COMMAND]", Commands, |rest| Ok(Command::Help(parse::optional(rest))),
            "List the commands, or explain one."),
        entry(&["quit", "q", "exit", "detach"], "", Nothing, |_| Ok(Command::Quit),
            "Detach and leave. Every task resumes, and the script runs to its end."),
        entry(&["kill"], "", Nothing, |_| Ok(Command::Kill),
            "End the script, detach and leave."),
    ]),
];

pub fn entries() -> impl Iterator<Item = &'static Entry> {
    GROUPS.iter().flat_map(|(_, entries)| *entries)
}

pub fn find(name: &str) -> Option<&'static Entry> {
    entries().find(|entry| entry.names.contains(&name))
}

impl Entry {
    pub fn usage(&self) -> String {
        format!("{} {}", self.names[0], self.arguments).trim_end().to_owned()
    }

    fn summary(&self) -> &'static str {
        self.help.split(". ").next().unwrap_or(self.help).trim_end_matches('.')
    }

    pub fn explain(&self) -> String {
        let mut text =
            format!("{}\n{}", self.usage(), textwrap::indent(&textwrap::fill(self.help, 76), "  "));
        if self.names.len() > 1 {
            let _ = write!(text, "\n  Also: {}", self.names[1..].join(", "));
        }
        text
    }
}

pub fn overview() -> String {
    let mut text = String::new();
    for (title, entries) in GROUPS {
        let _ = writeln!(text, "{title}");
        for entry in *entries {
            let names = entry.names[..entry.names.len().min(2)].join(", ");
            let _ = writeln!(text, "  {names:<16} {}", entry.summary());
        }
    }
    text + "Anything else is Python; so is a line that starts with `!`.\n\
            An empty line repeats a step. `help COMMAND` says more."
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const BEGIN: &str = "<!-- Generated from crates/terminal/src/table.rs -->\n";
    const END: &str = "<!-- End of the generated part -->\n";

    fn reference() -> String {
        let mut text = String::new();
        for (title, entries) in GROUPS {
            let _ = writeln!(text, "\n### {title}\n\n| command | also | what it does |\n|---|---|---|");
            for entry in *entries {
                let aliases: Vec<_> = entry.names[1..].iter().map(|name| format!("`{name}`")).collect();
                let usage = entry.usage().replace('|', "\\|");
                let _ = writeln!(text, "| `{usage}` | {} | {} |", aliases.join(" "), entry.help);
            }
        }
        text + "\n"
    }

    #[test]
    fn the_docs_list_these_commands() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/terminal.md");
        let page = std::fs::read_to_string(path).unwrap();
        let (before, rest) = page.split_once(BEGIN).unwrap();
        let (listed, after) = rest.split_once(END).unwrap();
        if std::env::var_os("UPDATE_DOCS").is_some() {
            return std::fs::write(path, [before, BEGIN, &reference(), END, after].concat()).unwrap();
        }
        assert!(listed == reference(), "stale docs: run UPDATE_DOCS=1 cargo test -p hopstep-terminal");
    }

    #[test]
    fn no_name_means_two_things() {
        let mut seen = HashSet::new();
        for name in entries().flat_map(|entry| entry.names) {
            assert!(seen.insert(name), "{name}");
        }
    }
}
